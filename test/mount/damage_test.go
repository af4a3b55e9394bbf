package mount_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestCopyOfAFileWithALostBlockFails(t *testing.T) {
	requireFUSE(t)
	// With more servers, rebalancing can make a fourth copy.
	options := clustertest.NewOptions()
	options.BlockServerCount = 3
	m := startMount(t, clustertest.Start(t, options))
	m.putContent("intact", string(clustertest.GenerateContent(300*blockSize)))
	for _, blockCount := range []int{3, 300} {
		name, content := fmt.Sprint("damaged", blockCount), clustertest.GenerateContent(blockCount*blockSize)
		m.putContent(name, string(content))
		require.Equal(t, 3, m.cluster.CorruptCopies(t, content[:blockSize]))
	}
	require.NotZero(t, m.cluster.Run(t, "verify").ExitCode)
	m.cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UnderReplicatedBlocks >= 2*3 })
	for _, name := range []string{"damaged3", "damaged300"} {
		require.Contains(t, m.runScript("! cp "+name+" "+name+".copy 2>&1"), "Input/output error")
	}
	m.runScript("cp intact intact.copy; cmp intact intact.copy")
	require.Zero(t, m.stop())
}
