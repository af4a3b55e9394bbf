export CGO_ENABLED := 0
# Property tests draw the same cases in every run. RAPID_SEED=0 draws new ones.
export RAPID_SEED ?= 1
TOOL := go tool -modfile=tools/go.mod

.PHONY: build test lint generate

build:
	go build -o bin/cowstore ./cmd/cowstore

test: lint
	go test -timeout 40m ./...

lint:
	$(TOOL) golangci-lint run ./...

# Regenerates the committed *.pb.go files. Requires protoc.
generate:
	protoc --plugin=protoc-gen-go=$$($(TOOL) -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative \
		$$(find internal -name '*.proto')
