package cowstore_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// copyFile downloads /source and uploads it to /copy.
func copyFile(ctx context.Context, client *clienttest.Client) error {
	reader, err := client.Open(ctx, "/source")
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = client.Update(ctx, func(transaction *cowstore.Transaction) error {
		file, err := transaction.Create(ctx, "/copy")
		if err == nil {
			_, err = io.Copy(file, reader)
		}
		return err
	})
	return err
}

func TestTransferWaitsDuringOutage(t *testing.T) {
	content := clienttest.GenerateBlocks(1, 3)
	for faultName, fault := range map[string]struct {
		method    *rpc.Descriptor
		intercept clienttest.Interceptor
		expected  error
	}{
		"download":        {protocol.GetBlock.Descriptor, clienttest.RefuseRequest, cowstore.ErrUnavailable},
		"upload":          {protocol.PutBlocks.Descriptor, clienttest.DropRequest, cowstore.ErrUnavailable},
		"commit request":  {protocol.Commit.Descriptor, clienttest.RefuseRequest, cowstore.ErrNoQuorum},
		"commit response": {protocol.Commit.Descriptor, clienttest.DropResponse, cowstore.ErrOutcomeUnknown},
	} {
		for name, scenario := range map[string]struct {
			options                        []cowstore.Option
			outage, cancellation, duration time.Duration
			reportCount                    int
		}{
			"recovery":        {nil, 5 * time.Minute, time.Hour, 5 * time.Minute, 5},
			"default timeout": {nil, time.Hour, time.Hour, 15 * time.Minute, 15},
			"cancellation":    {nil, time.Hour, 45 * time.Second, 45 * time.Second, 1},
			"explicit timeout": {
				[]cowstore.Option{cowstore.WithTimeout(30 * time.Second)}, time.Hour, time.Hour, 30 * time.Second, 0,
			},
		} {
			test := func(t *testing.T, cluster *clienttest.Cluster, other *clienttest.Client) {
				reports := make(chan string, 100)
				client := cluster.Dial(t,
					append(scenario.options, cowstore.WithOutageReporter(func(message string) { reports <- message }))...)
				client.Link.SetInterceptor(fault.method, fault.intercept)
				defer time.AfterFunc(scenario.outage, func() { client.Link.SetInterceptor(fault.method, nil) }).Stop()
				ctx, cancel := context.WithTimeout(t.Context(), scenario.cancellation)
				defer cancel()

				start := time.Now()
				err := copyFile(ctx, client)
				require.WithinDuration(t, start.Add(scenario.duration), time.Now(), 10*time.Second)
				require.Len(t, reports, scenario.reportCount)
				switch scenario.duration {
				case scenario.outage:
					require.NoError(t, err)
					require.Contains(t, <-reports, "waiting for up to 15m")
					other.RequireContent("/copy", content)
				case scenario.cancellation:
					require.Error(t, err)
				default:
					require.ErrorIs(t, err, fault.expected)
				}
			}
			t.Run(faultName+"/"+name, func(t *testing.T) { clienttest.RunWithFile(t, "/source", content, test) })
		}
	}
}

func TestLookupWaitsDuringOutageOnlyInTransferContext(t *testing.T) {
	clienttest.RunWithFile(t, "/file", nil, func(t *testing.T, _ *clienttest.Cluster, client *clienttest.Client) {
		client.Link.SetInterceptor(protocol.Lookup.Descriptor, clienttest.RefuseRequest)
		time.AfterFunc(5*time.Minute, func() { client.Link.SetInterceptor(protocol.Lookup.Descriptor, nil) })
		_, err := client.Stat(t.Context(), "/file")
		require.ErrorIs(t, err, cowstore.ErrNoQuorum)
		_, err = client.Stat(client.NewTransferContext(t.Context()), "/file")
		require.NoError(t, err)
	})
}
