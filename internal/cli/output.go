package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"
)

// escapeText replaces control characters and invalid UTF-8 with Go escape sequences, so that a file name can neither
// start a new line nor control the terminal.
func escapeText(text string) string {
	var escaped strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if character != utf8.RuneError && strconv.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

func (a *application) printJSON(value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return a.writeEscapedJSON(append(encoded, '\n'))
}

func (a *application) writeEscapedJSON(encoded []byte) error {
	output := make([]byte, 0, len(encoded))
	for _, character := range string(encoded) {
		// encoding/json leaves DEL and the C1 controls in strings, and terminals interpret them.
		if character != '\n' && unicode.IsControl(character) {
			output = fmt.Appendf(output, `\u%04x`, character)
		} else {
			output = utf8.AppendRune(output, character)
		}
	}
	_, err := a.stdout.Write(output)
	return err
}

// printTable prints jsonValue with --json, and otherwise rows in aligned columns.
func (a *application) printTable(jsonValue any, rows [][]string) error {
	if a.jsonOutput {
		return a.printJSON(jsonValue)
	}
	buffered := bufio.NewWriter(a.stdout)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = escapeText(cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return cmp.Or(table.Flush(), buffered.Flush())
}

// printMessage prints jsonValue with --json, and otherwise one formatted line.
func (a *application) printMessage(jsonValue any, format string, arguments ...any) error {
	return a.printTable(jsonValue, [][]string{{fmt.Sprintf(format, arguments...)}})
}
