export CGO_ENABLED := 0
# Property tests draw the same cases in every run. RAPID_SEED=0 draws new ones.
export RAPID_SEED ?= 1
TOOL := go tool -modfile=tools/go.mod
TEST_PACKAGES := curl git iproute2 prometheus systemd fuse3 fio hdf5-tools rsync sqlite3

.PHONY: build release format-archive test test-programs lint generate

build:
	go build -o bin/cowstore ./cmd/cowstore

test: lint test-programs
	go test -timeout 40m ./...

# Installs the Debian programs that the tests run. That requires root; the tests of a missing program are skipped.
test-programs:
	@which curl git ip prometheus promtool systemd-analyze fusermount3 fio h5diff rsync sqlite3 >/dev/null || \
		{ [ "$$(id -u)" = 0 ] && apt-get update -qq && \
		  DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $(TEST_PACKAGES); } || \
		echo "Some tests will be skipped. To run them, install these packages: $(TEST_PACKAGES)"

# Builds dist/cowstore-linux-GOARCH.tar.gz.
release:
	scripts/release.sh dist

# Writes the archive that tests the current stored formats. Once a format is released, its archive never changes.
FORMAT_ARCHIVE ?= version1
format-archive:
	go test ./test/operations -count 1 -run TestStoredFormats -write-archive $(FORMAT_ARCHIVE)

lint:
	$(TOOL) golangci-lint run ./...

# Regenerates the committed *.pb.go files. Requires protoc.
generate:
	protoc --plugin=protoc-gen-go=$$($(TOOL) -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative \
		$$(find internal -name '*.proto')
