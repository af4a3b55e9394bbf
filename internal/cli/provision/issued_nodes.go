package provision

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// issuedFileName lists the nodes that were created, one JSON object on each line. It outlasts their directories,
// which move to their machines.
const issuedFileName = "nodes.jsonl"

// issuedNode is a line of issuedFileName.
type issuedNode struct {
	Name string `json:"name"`
	// Address is a result of normalizeAddress.
	Address string `json:"address"`
	Machine string `json:"machine,omitempty"`
	Rack    string `json:"rack,omitempty"`
}

// issueNode calls write and records node, unless node is invalid or conflicts with an earlier one.
func (a *Authority) issueNode(node issuedNode, write func() error) error {
	file, err := os.OpenFile(filepath.Join(a.directory, issuedFileName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	others, err := readIssuedNodes(file)
	if err != nil {
		return err
	}
	// A block server's name may be issued again for its own address. Only block servers have a machine.
	if earlier := others[node.Name]; earlier.Machine != "" && earlier.Address != node.Address {
		return errcode.InvalidArgument.Errorf("node %s: the name was issued for address=%s; give each node its own name, "+
			"or, if that one never ran, delete its line from %s", node.Name, earlier.Address, file.Name())
	}
	delete(others, node.Name)
	if err := a.checkConflicts(node, others); err != nil {
		return errcode.InvalidArgument.Errorf("node %s: %w (see %s)", node.Name, err, file.Name())
	}
	if err := write(); err != nil {
		return err
	}
	return json.NewEncoder(file).Encode(node)
}

// readIssuedNodes returns the last line of each name.
func readIssuedNodes(file *os.File) (map[string]issuedNode, error) {
	nodes := map[string]issuedNode{}
	for decoder := json.NewDecoder(file); decoder.More(); {
		var node issuedNode
		if err := decoder.Decode(&node); err != nil {
			return nil, fmt.Errorf("%s is damaged; correct or delete it: %w", file.Name(), err)
		}
		nodes[node.Name] = node
	}
	return nodes, nil
}

func (a *Authority) checkConflicts(node issuedNode, others map[string]issuedNode) error {
	for _, name := range slices.Sorted(maps.Keys(others)) {
		if err := a.checkConflict(node, others[name]); err != nil {
			return err
		}
	}
	return nil
}

func (a *Authority) checkConflict(node, other issuedNode) error {
	switch {
	// A replacement may take the address of a deployed node.
	case node.Address == other.Address && !a.isDeployed(other.Name):
		return fmt.Errorf("address=%s is already that of node %s", node.Address, other.Name)
	case node.Machine != "" && node.Rack == "" && other.Machine != "" && other.Rack != "":
		return fmt.Errorf("--rack is required, because block server %s has rack=%q", other.Name, other.Rack)
	case node.Rack != other.Rack && strings.EqualFold(node.Rack, other.Rack):
		return fmt.Errorf("rack=%q differs only in letter case from rack=%q of node %s", node.Rack, other.Rack, other.Name)
	case node.Machine != other.Machine && strings.EqualFold(node.Machine, other.Machine):
		return fmt.Errorf("machine=%q differs only in letter case from machine=%q of node %s",
			node.Machine, other.Machine, other.Name)
	}
	return nil
}

// isDeployed reports whether the node's directory has been moved away, or holds more than its configuration.
func (a *Authority) isDeployed(name string) bool {
	entries, _ := os.ReadDir(filepath.Join(a.directory, name))
	return len(entries) != 1
}
