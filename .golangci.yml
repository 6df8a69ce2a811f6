version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - gocheckcompilerdirectives
    - nolintlint
    - unconvert
  settings:
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    paths:
      - node_modules
    presets:
      - std-error-handling # unchecked Close, Flush, print and os.Remove

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
