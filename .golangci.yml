version: "2"
run:
  build-tags: [bugs, measurements]
  allow-parallel-runners: true
linters:
  default: standard
  enable: [errorlint, lll, misspell, unconvert]
  exclusions:
    generated: strict
    presets: [std-error-handling]
issues:
  max-same-issues: 0
formatters:
  enable: [gofmt]
