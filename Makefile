export CGO_ENABLED := 0
# Property tests draw the same cases in every run. RAPID_SEED=0 draws new ones.
export RAPID_SEED ?= 1
TOOL := go tool -modfile=tools/go.mod

.PHONY: build release format-archive wheel test test-python lint generate

build:
	go build -o bin/cowstore ./cmd/cowstore

# TEST_FLAGS=--forbid-skips fails if a test lacks its program or device.
test:
	scripts/test.sh $(TEST_FLAGS)

test-python: build
	scripts/test-python.sh

# Builds dist/cowstore-*.whl with the setuptools and wheel that PYTHON already has.
wheel:
	$(or $(PYTHON),/usr/bin/python3) -m pip wheel --no-build-isolation --wheel-dir dist .

# Builds dist/cowstore-VERSION-linux-GOARCH.tar.gz.
release:
	scripts/release.sh dist

# Writes the archive that tests the current stored formats. Once a format is released, its archive never changes.
FORMAT_ARCHIVE ?= version2
format-archive:
	go test ./test/operations -count 1 -run 'TestStoredFormats|TestRecordedLogs' -write-archive $(FORMAT_ARCHIVE)

lint:
	$(TOOL) golangci-lint run ./...
	linter=$$($(TOOL) -n golangci-lint) && cd bench && go build -o /dev/null ./... && $$linter run ./...

# The catalog's busiest messages, and the files that they import, get codecs without reflection.
ROW_PROTOS := $(patsubst %,internal/catalog/namespace/catalogpb/%.proto,frequent_commands rows) \
	$(patsubst %,internal/model/protocol/%.proto,access commits common files leases locks)

# Regenerates the committed *.pb.go files. Requires protoc.
generate:
	protoc --plugin=protoc-gen-go=$$($(TOOL) -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative \
		$$(find internal -name '*.proto')
	protoc --plugin=protoc-gen-go-vtproto=$$($(TOOL) -n protoc-gen-go-vtproto) --go-vtproto_out=. \
		--go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+size $(ROW_PROTOS)
