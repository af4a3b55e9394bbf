package config

import (
	"encoding/hex"
	"fmt"
	"net"
	"regexp"
	"strconv"

	"github.com/timbrel-animation/cowstore/internal/base/units"
)

// Size is a byte count, written as an integer or as a string such as "64GiB".
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	size, err := units.ParseSize(string(text))
	*s = Size(size)
	return err
}

// Secret is a symmetric key, written in hexadecimal.
type Secret []byte

// MarshalText implements encoding.TextMarshaler.
func (s Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Secret) UnmarshalText(text []byte) (err error) {
	*s, err = hex.AppendDecode(nil, text)
	return err
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

const maxNameLength = 64

// ValidateName checks that name is usable as a certificate's common name and as a directory name.
func ValidateName(name string) error {
	if len(name) > maxNameLength || !namePattern.MatchString(name) {
		return fmt.Errorf("name=%q must be 1 to %d letters, digits, '.', '_' or '-', and start with a letter or digit",
			name, maxNameLength)
	}
	return nil
}

// ValidateAddress checks that address is a HOST:PORT that others can dial. The error names key.
func ValidateAddress(key, address string) error {
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return fmt.Errorf("%s=%q is not of the form HOST:PORT", key, address)
	}
	return nil
}

// validateOptionalAddress checks an address to listen on, which may omit its host.
func validateOptionalAddress(key, address string) error {
	if _, _, err := net.SplitHostPort(address); address != "" && err != nil {
		return fmt.Errorf("%s=%q is not of the form [HOST]:PORT", key, address)
	}
	return nil
}
