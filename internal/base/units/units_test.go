package units

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFractionalSizeRequiresAUnit(t *testing.T) {
	_, err := ParseSize("1.5")
	require.ErrorContains(t, err, "add a unit")
	size, err := ParseSize("1.5 KiB")
	require.NoError(t, err)
	require.EqualValues(t, 1536, size)
}
