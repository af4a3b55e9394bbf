// Package units parses and formats the sizes and durations that users type.
package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/xhit/go-str2duration/v2"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// ParseSize accepts bytes ("65536"), binary units ("64KiB") and decimal units ("4 MB"), in any letter case.
func ParseSize(text string) (int64, error) {
	if strings.Contains(text, ",") {
		return 0, errcode.InvalidArgument.Errorf("size %q is ambiguous: write it without a comma, as in 1500 or 1.5GB", text)
	}
	if number, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && number > math.Floor(number) {
		return 0, errcode.InvalidArgument.Errorf("size %q is not a whole number of bytes: add a unit, as in 1.5GB", text)
	}
	size, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || size > math.MaxInt64 {
		return 0, errcode.InvalidArgument.Errorf("size %q is invalid: expected a value such as 65536, 64KiB or 4 MB", text)
	}
	return int64(size), nil
}

// FormatSize rounds size for display, in binary units.
func FormatSize(size int64) string { return humanize.IBytes(uint64(size)) }

// monthPattern matches the unit "M", unless it follows a number of hours.
var monthPattern = regexp.MustCompile(`(^|[^hH\d.\s])[\d.\s]+M\s*($|[^sS\s])`)

// CheckDurationUnits refuses a duration such as "1M", which may mean minutes or months.
func CheckDurationUnits(text string) error {
	if monthPattern.MatchString(text) {
		return errcode.InvalidArgument.Errorf(
			"duration %q is ambiguous: write minutes with m, as in 30m, and months in days, as in 30d", text)
	}
	return nil
}

// ParseDuration accepts non-negative values such as "500ms", "90s", "1h30m" and "7d", in any unambiguous letter case.
func ParseDuration(text string) (time.Duration, error) {
	if err := CheckDurationUnits(text); err != nil {
		return 0, err
	}
	return ParseLoggedDuration(text)
}

// ParseLoggedDuration is ParseDuration without CheckDurationUnits. The effect of log entries depends on its results.
func ParseLoggedDuration(text string) (time.Duration, error) {
	duration, err := str2duration.ParseDuration(strings.ToLower(strings.Join(strings.Fields(text), "")))
	if err != nil || duration < 0 {
		return 0, errcode.InvalidArgument.Errorf("duration %q is invalid: expected a value such as 90s, 15m, 6h or 7d", text)
	}
	return duration, nil
}

// FormatDuration is the inverse of ParseDuration. It writes whole weeks in days, as users set them.
func FormatDuration(duration time.Duration) string {
	if day := 24 * time.Hour; duration > 0 && duration%day == 0 {
		return fmt.Sprintf("%dd", duration/day)
	}
	return str2duration.String(duration)
}
