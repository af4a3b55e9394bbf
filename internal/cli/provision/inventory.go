package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/node"
)

// InventoryOptions are the inputs of ApplyInventory. ClusterOptions.Catalogs is ignored, and
// ClusterOptions.MetricsAddress applies to every node.
type InventoryOptions struct {
	ClusterOptions
	// HasPublicMetrics makes each node serve its metrics on all of its addresses, at its default port.
	HasPublicMetrics bool
}

// InventoryError lists every mistake of an inventory, each with its line.
type InventoryError struct{ Mistakes []string }

func (e *InventoryError) Error() string { return strings.Join(e.Mistakes, "; ") }

// ApplyInventory creates the cluster in directory unless it exists, and the nodes of the inventory that it does not
// have yet, whose names it returns. It writes nothing if it returns an *InventoryError.
func ApplyInventory(directory string, input io.Reader, options InventoryOptions) (*Authority, []string, error) {
	entries, err := readInventory(input)
	if err != nil {
		return nil, nil, err
	}
	authority, err := Open(directory)
	if isNew := errors.Is(err, fs.ErrNotExist); !isNew && err != nil {
		return nil, nil, err
	} else if !isNew && (len(options.Settings) > 0 || options.Insecure && !authority.Insecure) {
		return nil, nil, errcode.InvalidArgument.Errorf("--set and --insecure cannot change the cluster in %s", directory)
	}
	for _, entry := range entries {
		if entry.MetricsAddress = options.MetricsAddress; options.HasPublicMetrics && entry.err == nil {
			entry.MetricsAddress = ":" + node.GetDefaultMetricsPort(entry.Address)
		}
	}
	if entries, err = selectNewEntries(directory, authority, entries); err != nil {
		return nil, nil, err
	}
	var names []string
	options.Catalogs = nil
	for _, entry := range entries {
		if names = append(names, entry.Name); entry.role == catalogRole {
			options.Catalogs = append(options.Catalogs, entry.NodeOptions)
		}
	}
	if authority == nil {
		if authority, err = CreateCluster(directory, options.ClusterOptions); err != nil {
			return nil, nil, err
		}
		// The replicas will run on other machines, where this one's restart markers are of no use.
		err = authority.RemoveMarkers()
	}
	for index := 0; index < len(entries) && err == nil; index++ {
		switch entry := entries[index]; entry.role {
		case blockServerRole:
			err = authority.AddBlockServer(entry.NodeOptions, entry.buildBlockServer())
		case proxyRole:
			err = authority.AddProxy(entry.NodeOptions, config.Proxy{Rack: entry.Rack})
		}
	}
	return authority, names, err
}

// buildBlockServer makes the host the machine. A loopback address is a trial, in which each server counts as one.
func (e *inventoryEntry) buildBlockServer() config.BlockServer {
	return config.BlockServer{Machine: cmp.Or(e.getMachine(), e.Name), Rack: e.Rack, Stores: e.stores}
}

// getMachine returns "" for a loopback address.
func (e *inventoryEntry) getMachine() string {
	address, _ := normalizeAddress(e.Address)
	host, _, _ := net.SplitHostPort(address)
	if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || host == "localhost" {
		return ""
	}
	return host
}

// selectNewEntries checks entries, and omits those that were issued already. authority is nil for a new cluster.
func selectNewEntries(directory string, authority *Authority, entries []*inventoryEntry) ([]*inventoryEntry, error) {
	checker := inventoryChecker{directory: directory, authority: authority, firstEntries: map[string]*inventoryEntry{}}
	if file, err := os.Open(filepath.Join(directory, issuedFileName)); authority != nil && err == nil {
		defer file.Close()
		if checker.issued, err = readIssuedNodes(file); err != nil {
			return nil, err
		}
	}
	checker.hasRacks = slices.ContainsFunc(entries, func(entry *inventoryEntry) bool {
		return entry.role == blockServerRole && entry.Rack != ""
	})
	var mistakes []string
	var selected []*inventoryEntry
	for _, entry := range entries {
		isNew := false
		if entry.err == nil {
			entry.err = cmp.Or(checker.checkFields(entry), checker.checkEarlierLines(entry))
		}
		if entry.err == nil {
			isNew, entry.err = checker.compareWithCluster(entry)
		}
		if entry.err != nil {
			mistakes = append(mistakes, fmt.Sprintf("line %d: %s", entry.lineNumber, entry.err))
		} else if isNew {
			selected = append(selected, entry)
		}
	}
	isCatalog := func(entry *inventoryEntry) bool { return entry.role == catalogRole }
	if authority == nil && !slices.ContainsFunc(entries, isCatalog) {
		mistakes = append(mistakes, "no line has the role catalog")
	}
	if len(mistakes) > 0 {
		return nil, &InventoryError{mistakes}
	}
	return selected, nil
}

type inventoryChecker struct {
	directory string
	authority *Authority
	issued    map[string]issuedNode
	hasRacks  bool
	// firstEntries has the first entry with each name, address, rack, machine and store.
	firstEntries map[string]*inventoryEntry
}

func (c *inventoryChecker) checkFields(entry *inventoryEntry) error {
	_, err := normalizeAddress(entry.Address)
	err = cmp.Or(config.ValidateName(entry.Name), err, validateFailureDomain("rack", entry.Rack),
		validateListenAddress("metrics_address", entry.MetricsAddress))
	if slices.Contains([]string{AuthorityFileName, AdminFileName, issuedFileName}, entry.Name) {
		err = cmp.Or(err, fmt.Errorf("name=%s is that of one of the cluster's files", entry.Name))
	}
	if entry.role == blockServerRole && entry.Rack == "" && c.hasRacks {
		err = cmp.Or(err, fmt.Errorf("block server %s has no rack, and others have one", entry.Name))
	}
	for _, store := range entry.stores {
		if err = cmp.Or(err, ValidateCapacity(int64(store.Capacity))); store.Directory == "" {
			err = cmp.Or(err, errors.New("a store has no directory"))
		}
	}
	return err
}

// recordValue returns the first entry that had value for key, without regard to letter case, or nil if that is entry.
func (c *inventoryChecker) recordValue(entry *inventoryEntry, key, value string) *inventoryEntry {
	key += "=" + strings.ToLower(value)
	first := c.firstEntries[key]
	if first == nil && value != "" {
		c.firstEntries[key] = entry
	}
	return first
}

func (c *inventoryChecker) checkEarlierLines(entry *inventoryEntry) error {
	address, _ := normalizeAddress(entry.Address)
	if first := c.recordValue(entry, "name", entry.Name); first != nil {
		return fmt.Errorf("name=%s is already on line %d", entry.Name, first.lineNumber)
	}
	if first := c.recordValue(entry, "address", address); first != nil {
		return fmt.Errorf("address=%s is already on line %d", address, first.lineNumber)
	}
	if first := c.recordValue(entry, "rack", entry.Rack); first != nil && first.Rack != entry.Rack {
		return fmt.Errorf("rack=%q differs only in letter case from rack=%q on line %d",
			entry.Rack, first.Rack, first.lineNumber)
	}
	if first := c.recordValue(entry, "machine", entry.getMachine()); first != nil && first.Rack != entry.Rack {
		return fmt.Errorf("host=%s has rack=%q, and rack=%q on line %d",
			entry.getMachine(), entry.Rack, first.Rack, first.lineNumber)
	}
	for _, store := range entry.stores {
		owner := entry.Name
		if filepath.IsAbs(store.Directory) {
			owner = cmp.Or(entry.getMachine(), owner)
		}
		if first := c.recordValue(entry, "store of "+owner, filepath.Clean(store.Directory)); first != nil {
			return fmt.Errorf("store %q of this host is already on line %d", store.Directory, first.lineNumber)
		}
	}
	return nil
}

// compareWithCluster reports whether entry has yet to be issued.
func (c *inventoryChecker) compareWithCluster(entry *inventoryEntry) (isNew bool, err error) {
	address, _ := normalizeAddress(entry.Address)
	if issued, isIssued := c.issued[entry.Name]; isIssued {
		// An earlier release recorded no rack for a catalog replica.
		if issued.Address != address || issued.Rack != entry.Rack && issued.Rack != "" {
			return false, fmt.Errorf("node %s was created with address=%s and rack=%q: a new node needs its own name",
				entry.Name, issued.Address, issued.Rack)
		}
		return false, nil
	}
	if c.authority != nil && entry.role == catalogRole {
		if slices.Contains(c.authority.Members, config.Member{Name: entry.Name, Address: entry.Address}) {
			return false, nil
		}
		return false, fmt.Errorf("%s has a cluster without the catalog replica %s: add that with `cowstore init catalog`, "+
			"or choose a new directory for a new cluster", c.directory, entry.Name)
	}
	if _, err := os.Lstat(filepath.Join(c.directory, entry.Name)); err == nil {
		return false, fmt.Errorf("%s already exists", filepath.Join(c.directory, entry.Name))
	}
	if c.authority == nil {
		return true, nil
	}
	described := issuedNode{Name: entry.Name, Address: address, Rack: entry.Rack}
	if entry.role == blockServerRole {
		described.Machine = entry.buildBlockServer().Machine
	}
	return true, c.authority.checkConflicts(described, c.issued)
}
