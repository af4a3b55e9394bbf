package load

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"
)

const rateFileInterval = 200 * time.Millisecond

// rateFile caches the content of Options.RatePath for one goroutine.
type rateFile struct {
	path          string
	rate, maxRate float64
	readTime      time.Time
}

// getRate returns isPresent=false once the file has been removed.
func (f *rateFile) getRate() (rate float64, isPresent bool, err error) {
	if time.Since(f.readTime) < rateFileInterval {
		return f.rate, true, nil
	}
	content, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	rate, err = strconv.ParseFloat(strings.TrimSpace(string(content)), 64)
	if isInRange := rate >= 0 && rate <= f.maxRate; err != nil || !isInRange {
		return 0, false, fmt.Errorf("%s has content=%q, expected a rate from 0 to %g", f.path, content, f.maxRate)
	}
	f.rate, f.readTime = rate, time.Now()
	return rate, true, nil
}
