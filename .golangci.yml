version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, durationcheck, errorlint, gocognit, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    gocognit:
      # Split a function that goes over this into named steps.
      min-complexity: 30
  exclusions:
    presets: [std-error-handling]
    rules:
      - {path: _test\.go$, linters: [gocognit]}
formatters:
  enable: [gofmt]
