package provision

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

const catalogRole, blockServerRole, proxyRole = "catalog", "block-server", "proxy"

// maxInventorySize allows for 10,000 block servers with 40 stores each.
const maxInventorySize = 16 << 20

var (
	defaultPorts = map[string]string{catalogRole: "7400", blockServerRole: "7410", proxyRole: "7420"}

	// headingPattern matches the fields of a heading whose columns are in the right order.
	headingPattern = regexp.MustCompile(`(?i)^role \S*name (host|address|ip)\S* rack`)
	lineEndPattern = regexp.MustCompile(`\r\n?|\n`)
	// fieldPattern matches a comment, a quoted field or a bare one. Spreadsheets separate them by commas or semicolons.
	fieldPattern = regexp.MustCompile(`#.*|"[^"]*"|[^\s\p{Z},;]+`)
	// storeListPattern matches a quoted field in which a separator precedes a further absolute path.
	storeListPattern = regexp.MustCompile(`[\s\p{Z},;]/`)
)

// inventoryEntry is one line of an inventory.
type inventoryEntry struct {
	lineNumber int
	role       string
	NodeOptions
	stores []config.Store
	// err is the first mistake in the line.
	err error
}

// readInventory returns an entry for each line that is not blank, a comment or the column headings.
func readInventory(input io.Reader) (entries []*inventoryEntry, err error) {
	decoder := unicode.BOMOverride(unicode.UTF8.NewDecoder())
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, decoder), maxInventorySize+1))
	if err != nil {
		return nil, err
	} else if len(content) > maxInventorySize {
		return nil, errcode.InvalidArgument.Errorf("the inventory is larger than %s", units.FormatSize(maxInventorySize))
	}
	for index, line := range lineEndPattern.Split(string(content), -1) {
		// Concatenated files have a byte order mark at the start of a later line.
		fields := splitFields(strings.TrimPrefix(line, "\ufeff"))
		if len(fields) > 0 && !headingPattern.MatchString(strings.Join(fields, " ")) {
			entry := &inventoryEntry{lineNumber: index + 1}
			entry.err, entries = entry.parseFields(fields), append(entries, entry)
		}
	}
	return entries, nil
}

func splitFields(line string) (fields []string) {
	for _, field := range fieldPattern.FindAllString(line, -1) {
		if field[0] == '"' && len(field) > 1 && field[len(field)-1] == '"' {
			field = strings.TrimSpace(field[1 : len(field)-1])
		} else if field[0] == '#' {
			break
		}
		if field != "" {
			fields = append(fields, field)
		}
	}
	return fields
}

func (e *inventoryEntry) parseFields(fields []string) error {
	e.role = strings.ReplaceAll(strings.ToLower(fields[0]), "_", "-")
	if defaultPorts[e.role] == "" {
		return fmt.Errorf("role=%q must be catalog, block-server or proxy: a line is ROLE NAME HOST RACK, or a # comment",
			fields[0])
	}
	if len(fields) < 3 {
		return fmt.Errorf("expected ROLE NAME HOST RACK, and found %d fields", len(fields))
	}
	for _, field := range fields {
		if strings.ContainsAny(field, "\"'“”‘’\ufffd") {
			return fmt.Errorf("%q has a stray quotation mark or a byte that is not UTF-8", field)
		}
	}
	e.Name, e.Address, fields = fields[1], fields[2], fields[3:]
	hasRack := len(fields) > 0 && !strings.Contains(fields[0], "/")
	if !hasRack && !strings.ContainsAny(e.Address, ".:") {
		return fmt.Errorf("the host or the rack is missing, and %q could be either", e.Address)
	}
	if _, _, err := net.SplitHostPort(e.Address); err != nil {
		e.Address = net.JoinHostPort(strings.Trim(e.Address, "[]"), defaultPorts[e.role])
	}
	if hasRack {
		e.Rack, fields = fields[0], fields[1:]
	}
	switch {
	case e.role == blockServerRole:
		return e.parseStores(fields)
	case len(fields) > 0:
		return fmt.Errorf("%q follows the rack, and only a block server has stores", fields[0])
	}
	return nil
}

func (e *inventoryEntry) parseStores(fields []string) error {
	if len(fields) == 0 {
		return fmt.Errorf("block server %s has no store directory after its rack", e.Name)
	}
	for _, field := range fields {
		store, err := ParseStore(field)
		switch {
		case storeListPattern.MatchString(field):
			return fmt.Errorf("store %q has several directories: put each in its own column, or remove the quotes", field)
		case strings.Contains(field, "#"):
			return fmt.Errorf("store %q has a '#': put a space before a comment", field)
		case err != nil:
			return err
		case strings.HasPrefix(field, "/") != strings.HasPrefix(fields[0], "/"):
			return fmt.Errorf("of the stores %q and %q, only one is an absolute path: put a rack or a directory that has a "+
				"space in double quotes", fields[0], field)
		case strings.ContainsAny(field, "*?{"):
			return fmt.Errorf("store %q is a pattern: list each directory", field)
		}
		e.stores = append(e.stores, store)
	}
	return nil
}

// ParseStore parses DIRECTORY[=CAPACITY].
func ParseStore(text string) (config.Store, error) {
	directory, capacityText, _ := strings.Cut(text, "=")
	capacity, err := units.ParseSize(cmp.Or(capacityText, "0"))
	if strings.HasPrefix(directory, "~") {
		err = errcode.InvalidArgument.Errorf("~ is not expanded in %q: use an absolute path", directory)
	}
	return config.Store{Directory: directory, Capacity: config.Size(capacity)}, err
}
