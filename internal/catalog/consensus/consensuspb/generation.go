package consensuspb

import (
	"cmp"
	"slices"
)

// Generations has at most one entry for each address. It is immutable.
type Generations []*Generation

// Find returns the generation of address, or nil, which is the lowest.
func (g Generations) Find(address string) *Generation {
	if index := slices.IndexFunc(g, func(entry *Generation) bool { return entry.Address == address }); index >= 0 {
		return g[index]
	}
	return nil
}

// Merge returns the highest generation of each address, and whether others raised any.
func (g Generations) Merge(others ...*Generation) (merged Generations, isRaised bool) {
	for _, other := range others {
		if known := g.Find(other.Address); known.IsBelow(other) {
			g = append(slices.DeleteFunc(slices.Clone(g), func(entry *Generation) bool { return entry == known }), other)
			isRaised = true
		}
	}
	return g, isRaised
}

// IsBelow orders two generations of one address. It accepts nil.
func (g *Generation) IsBelow(other *Generation) bool {
	return cmp.Or(cmp.Compare(g.GetEra(), other.GetEra()), cmp.Compare(g.GetCounter(), other.GetCounter()),
		cmp.Compare(g.GetTieBreaker(), other.GetTieBreaker())) < 0
}
