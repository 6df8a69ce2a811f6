# The last check

## Leads
