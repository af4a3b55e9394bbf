// Package config reads and writes the TOML files that configure clients and nodes.
package config

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/BurntSushi/toml"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// FormatVersion is the value of format_version in every configuration file.
const FormatVersion = 1

// Document is the content of a configuration file.
type Document interface {
	// Validate names the first key whose value is missing or invalid.
	Validate() error
}

// Load decodes and validates the file at path. It refuses unknown keys and unknown format versions.
func Load(path string, document Document) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	// TOML keeps carriage returns inside multi-line strings, which hold the PEM blocks.
	if err := decodeDocument(strings.ReplaceAll(string(content), "\r\n", "\n"), document); err != nil {
		return fmt.Errorf("configuration %s: %w", path, err)
	}
	return nil
}

func decodeDocument(text string, document Document) error {
	// The version is checked first, because another version may have other keys and types.
	var header struct {
		FormatVersion *int `toml:"format_version"`
	}
	if _, err := toml.Decode(text, &header); err != nil {
		return err
	}
	if header.FormatVersion == nil {
		return newMissingKeyError("format_version")
	}
	if *header.FormatVersion != FormatVersion {
		return errcode.UnsupportedVersion.Errorf("format_version=%d is not supported; this release reads format_version=%d",
			*header.FormatVersion, FormatVersion)
	}
	metadata, err := toml.Decode(text, document)
	if err != nil {
		return err
	}
	if unknown := metadata.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("unknown key %q; correct or remove it", unknown[0].String())
	}
	return document.Validate()
}

// Save atomically and durably replaces the file at path. Its mode is 0600, because configurations hold private keys.
func Save(path string, value any) error { return writeDocument(atomicfile.Save, path, value) }

// Update is Save for a new version of the same configuration. It follows symbolic links, and keeps the owner and mode.
func Update(path string, value any) error { return writeDocument(atomicfile.Update, path, value) }

func writeDocument(writeFile func(string, func(io.Writer) error) error, path string, value any) error {
	err := writeFile(path, func(output io.Writer) error {
		encoder := toml.NewEncoder(output)
		encoder.Indent = ""
		return encoder.Encode(value)
	})
	if err != nil {
		return fmt.Errorf("write configuration %s: %w", path, err)
	}
	return nil
}

func newMissingKeyError(key string) error {
	return fmt.Errorf("key %q is missing or empty", key)
}
