package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Among 300 independent draws from the port range, two are equal with a probability above 99.9%.
func TestClustersThatHaveNotStartedGetDistinctPorts(t *testing.T) {
	allocated := AddressSet{}
	for range 300 {
		address, err := AddressSet{}.AllocateAddress()
		require.NoError(t, err)
		require.False(t, allocated[address], "address=%s was allocated twice", address)
		allocated[address] = true
	}
}
