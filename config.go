package cowstore

import (
	"cmp"
	"log/slog"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/diskcache"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

const (
	configVariable   = "COWSTORE_CONFIG"
	defaultTimeout   = 30 * time.Second
	defaultCacheSize = 64 << 20
)

// Config locates a cluster and identifies a user.
type Config struct {
	// Catalogs are the host:port addresses of the catalog replicas.
	Catalogs  []string
	ClusterID string
	// CA, Certificate and Key are the PEM-encoded credentials for mutual TLS.
	CA, Certificate, Key string
	// Insecure selects a cluster that runs without TLS, where Name, Role and CredentialID state the user's identity.
	Insecure     bool
	Name, Role   string
	CredentialID uint64
	// MountPoint is the canonical path at which the studio's machines mount the store's root, or empty. The absolute
	// targets of symbolic links may begin with it.
	MountPoint string

	// source supplies the renewals of Certificate.
	source *config.CertificateFile
}

// LoadConfig reads a user's TOML configuration file. An empty path selects the file that COWSTORE_CONFIG names.
func LoadConfig(path string) (Config, error) {
	path = cmp.Or(path, os.Getenv(configVariable))
	if path == "" {
		return Config{}, errcode.InvalidArgument.Errorf("no configuration file: pass its path or set %s", configVariable)
	}
	file, err := config.LoadClient(path)
	if err != nil {
		return Config{}, err
	}
	return Config{
		Catalogs: file.Catalogs, ClusterID: file.ClusterID, CA: file.CA, Certificate: file.Certificate, Key: file.Key,
		Insecure: file.Insecure, Name: file.Name, Role: file.Role, CredentialID: file.CredentialID, source: file.Source,
		MountPoint: file.GetMountPoint(),
	}, nil
}

func (c Config) encode() config.Client {
	return config.Client{Catalogs: c.Catalogs, Credentials: config.Credentials{
		ClusterID: c.ClusterID, CA: c.CA, Certificate: c.Certificate, Key: c.Key,
		Insecure: c.Insecure, Name: c.Name, Role: c.Role, CredentialID: c.CredentialID, Source: c.source,
	}}
}

// Option configures a Client.
type Option func(*clientOptions)

type clientOptions struct {
	timeout   time.Duration
	cacheSize int64
	diskCache diskcache.Options
	logger    *slog.Logger
	scheduler sched.Scheduler
	caller    rpc.Caller

	reportOutage func(message string)
	hasTimeout   bool
	isResumable  bool
}

// WithTimeout bounds each request with its retries, not a whole transfer. Without it the timeout is 30 seconds, but 15
// minutes for the calls of a Reader or a File, and for the Commit of a transaction that has a File.
func WithTimeout(timeout time.Duration) Option {
	return func(o *clientOptions) { o.timeout, o.hasTimeout = timeout, true }
}

// WithOutageReporter calls report, once a minute, while a call has been waiting for the cluster for over 30 seconds.
// By default the message goes to the logger of WithLogger.
func WithOutageReporter(report func(message string)) Option {
	return func(o *clientOptions) { o.reportOutage = report }
}

// WithCacheSize sets the size in bytes of the cache of file data. The default is 64 MiB, and 0 disables it.
func WithCacheSize(size int64) Option {
	return func(o *clientOptions) { o.cacheSize = size }
}

// WithLogger reports background failures, such as a failed lease renewal. By default they are not logged.
func WithLogger(logger *slog.Logger) Option {
	return func(o *clientOptions) { o.logger = logger }
}

// WithResumableWrites keeps a File's data when an upload times out or a commit fails: Commit can be repeated after
// ErrUnavailable, and Transaction.Adopt recovers the File after a refusal or an unknown outcome. An upload that fails
// otherwise, as with ErrNoSpace, still discards the data. The option suits a program that cannot produce the
// data again, as the mount. It is off by default, because the program must then Abort after every failed Commit, and
// must itself refrain from committing a File after a short write. See journal/first-use-review.md.
//
// Such a program cannot shed load either, so its calls are never refused because too many others are waiting.
func WithResumableWrites() Option {
	return func(o *clientOptions) { o.isResumable = true }
}

// WithRuntime replaces the clock, the goroutines and the network. It exists for this module's simulation and tests.
func WithRuntime(scheduler sched.Scheduler, caller rpc.Caller) Option {
	return func(o *clientOptions) { o.scheduler, o.caller = scheduler, caller }
}

func parseClientOptions(options []Option) (clientOptions, error) {
	parsed := clientOptions{timeout: defaultTimeout, cacheSize: defaultCacheSize, scheduler: sched.System}
	for _, option := range options {
		option(&parsed)
	}
	parsed.logger = cmp.Or(parsed.logger, slog.New(slog.DiscardHandler))
	if parsed.reportOutage == nil {
		parsed.reportOutage = func(message string) { parsed.logger.Warn(message) }
	}
	if parsed.timeout <= 0 || parsed.cacheSize < 0 {
		return parsed, errcode.InvalidArgument.Errorf(
			"timeout=%s must be positive and cache size=%d must not be negative", parsed.timeout, parsed.cacheSize)
	}
	return parsed, nil
}
