package cli

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/units"
)

// sizeFlag is a byte count that accepts units.
type sizeFlag int64

func (f *sizeFlag) Type() string { return "SIZE" }

func (f *sizeFlag) String() string {
	if *f == 0 {
		return "0"
	}
	return units.FormatSize(int64(*f))
}

func (f *sizeFlag) Set(text string) error {
	size, err := units.ParseSize(text)
	*f = sizeFlag(size)
	return err
}

// durationFlag is a duration that also accepts days.
type durationFlag time.Duration

func (f *durationFlag) Type() string { return "DURATION" }

func (f *durationFlag) String() string { return units.FormatDuration(time.Duration(*f)) }

func (f *durationFlag) Set(text string) error {
	duration, err := units.ParseDuration(text)
	*f = durationFlag(duration)
	return err
}
