package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRouteTableHasTheMembersOfEachPartition(t *testing.T) {
	a, b, c := &Replica{Store: 7, Address: "a"}, &Replica{Store: 8, Address: "b"}, &Replica{Store: 9, Address: "c"}
	routes := []*Route{{Partition: 1, Members: []*Replica{a, b, c}}, {Partition: 2, Members: []*Replica{c, a}}}
	table := EncodeRouteTable(routes)
	require.Len(t, table.Stores, 3)
	for _, route := range routes {
		require.Equal(t, route.Members, table.FindRoute(route.Partition).Members)
	}
	require.Nil(t, table.FindRoute(0))
	require.Nil(t, table.FindRoute(3))
	require.Nil(t, (*RouteTable)(nil).FindRoute(1))
}
