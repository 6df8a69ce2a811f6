version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - forbidigo
    - gocheckcompilerdirectives
    - nolintlint
    - unconvert
  settings:
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: call bubble.Run, which is safe under the race detector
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
