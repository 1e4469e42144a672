version: "2"
run:
  allow-parallel-runners: true
  build-tags: [kubernetes, faults, browser, alertmanager, invariants, schedulers]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, gocritic, misspell, nolintlint, revive, unconvert, usestdlibvars]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
