package connection

import (
	"context"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// proxyFile is the path of a user's copy of a cluster's proxies, with which a new process needs no catalog replica. It
// is only a cache: a client without it, or with a wrong one, asks a replica. The path is empty without a cache
// directory.
type proxyFile string

func getProxyFile(clusterID string) proxyFile {
	directory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return proxyFile(filepath.Join(directory, "cowstore", "proxies", url.PathEscape(clusterID)+".pb"))
}

func (f proxyFile) loadProxies() []*protocol.Proxy {
	var list protocol.ProxyList
	if content, err := os.ReadFile(string(f)); err != nil || proto.Unmarshal(content, &list) != nil {
		return nil
	}
	return list.Proxies
}

// saveChanges keeps the file equal to the proxies of catalog until ctx ends. It compares them with the file, which all
// clients of the user share.
func (f proxyFile) saveChanges(ctx context.Context, catalog *catalogclient.Client) {
	for f != "" && catalog.WaitForMembership(ctx) {
		proxies := catalog.ListProxies()
		if slices.EqualFunc(proxies, f.loadProxies(), func(left, right *protocol.Proxy) bool {
			return proto.Equal(left, right)
		}) {
			continue
		}
		content, err := proto.Marshal(&protocol.ProxyList{Proxies: proxies})
		if err == nil && os.MkdirAll(filepath.Dir(string(f)), 0o700) == nil {
			_ = atomicfile.Save(string(f), func(output io.Writer) error {
				_, err := output.Write(content)
				return err
			})
		}
	}
}
