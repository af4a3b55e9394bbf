// Package filename generates the names under which a refused save is kept.
package filename

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// RecoveredLabel marks the name of a save that was refused or interrupted.
const RecoveredLabel = "recovered"

var recoveredSuffix = regexp.MustCompile(`\.` + RecoveredLabel + `-[^./]*-\d{8}-\d{6}-[0-9a-f]{6}$`)

// IsRecovered reports whether path ends with a result of FormatDiverted for RecoveredLabel.
func IsRecovered(path string) bool { return recoveredSuffix.MatchString(path) }

// FormatDiverted turns scene.blend into scene.blend.LABEL-HOST-TIME-RANDOM.
func FormatDiverted(name, label string) string {
	hostName, _ := os.Hostname()
	hostName, _, _ = strings.Cut(hostName, ".")
	suffix := fmt.Sprintf(".%s-%s-%s-%06x", label, hostName, time.Now().Format("20060102-150405"), rand.N(1<<24))
	return strings.ToValidUTF8(name[:min(len(name), limits.MaxNameLength-len(suffix))], "") + suffix
}
