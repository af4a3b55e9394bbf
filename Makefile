export CGO_ENABLED := 0
# Property tests draw the same cases in every run. RAPID_SEED=0 draws new ones.
export RAPID_SEED ?= 1
TOOL := go tool -modfile=tools/go.mod
INTERPRETER := $(or $(PYTHON),/usr/bin/python3)

.PHONY: build release format-archive wheel test test-quick test-bugs test-python check-release generate
.PHONY: lint lint-go lint-python lint-shell

build:
	go build -o bin/cowstore ./cmd/cowstore

# TEST_FLAGS=--forbid-skips fails if a test lacks its program or device.
test:
	scripts/test.sh $(TEST_FLAGS)

# Lints and tests PACKAGES, or else the packages with changes since the merge base with BASE.
BASE ?= origin/main
test-quick:
	go run ./test/runner -changed-since $(BASE) $(TEST_FLAGS) $(PACKAGES)

test-bugs:
	scripts/test-bugs.sh

test-python: build
	$(INTERPRETER) -m pytest --quiet

# Precedes the tag of a release.
check-release:
	scripts/test.sh --forbid-skips
	scripts/test-bugs.sh

# Builds dist/cowstore-*.whl with the setuptools and wheel that PYTHON already has.
wheel:
	$(INTERPRETER) -m pip wheel --no-build-isolation --wheel-dir dist .

# Builds dist/cowstore-VERSION-linux-GOARCH.tar.gz.
release:
	scripts/release.sh dist

# Writes the archive that tests the current stored formats. Once a format is released, its archive never changes.
FORMAT_ARCHIVE ?= version3
format-archive:
	go test ./test/operations -count 1 -run 'TestStoredFormats|TestRecordedLogs' -write-archive $(FORMAT_ARCHIVE)

lint: lint-go lint-python lint-shell

lint-go:
	$(TOOL) golangci-lint run ./...
	linter=$$($(TOOL) -n golangci-lint) && cd bench && go build -o /dev/null ./... && $$linter run ./...

# E203 contradicts black's formatting of slices.
lint-python:
	$(INTERPRETER) -m black --check --quiet --diff python scripts test
	$(INTERPRETER) -m flake8 --max-line-length 120 --extend-ignore E203 python scripts test
	$(INTERPRETER) -m mypy

lint-shell:
	find .ci/run bench deploy scripts test \( -name '*.sh' -o -name '*.bash' -o -path .ci/run \) \
		-exec shellcheck --shell bash --severity warning {} +

# The busiest messages, and the files that they import, get codecs without reflection.
ROW_PROTOS := $(patsubst %,internal/catalog/namespace/catalogpb/%.proto,frequent_commands history rows) \
	$(patsubst %,internal/model/protocol/%.proto,access changes commits common files leases locks mirror mount_cache) \
	$(patsubst %,internal/model/protocol/%.proto,blocks proxy_blocks reads)

# Regenerates the committed *.pb.go files. Requires protoc.
generate:
	protoc --plugin=protoc-gen-go=$$($(TOOL) -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative \
		$$(find internal -name '*.proto')
	protoc --plugin=protoc-gen-go-vtproto=$$($(TOOL) -n protoc-gen-go-vtproto) --go-vtproto_out=. \
		--go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+size $(ROW_PROTOS)
