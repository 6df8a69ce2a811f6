# A violated invariant that was the benchmark's own

- **Symptom.** `TestEveryWorkloadKeepsItsInvariants` failed once, just after the commit path had been rewritten: the trucks' weights differed from their shipments'. Loops of its `regional` step repeated that in 3 of about 600 runs.
- **Wrong guesses.** Moves within a commit, counters that a checkpoint brings back, the placing loader, and cached copies that are overwritten in place.
- **Cause.** The one failure that was dumped had a single wrong truck. It had its oldest shipment's weight twice and one reference too many, and the same version as that shipment. So one transaction had moved the shipment
  from that truck to itself, and its second write of the truck replaced its first. The truck had changed depot, and the driver's roster of the other depot still listed it. The store committed what it was given.
- **Fix.** The transaction treats two equal trucks as an outdated roster. `TestTransferFromATruckToItselfKeepsTheInvariants` gives the same violation without that.
- **Not shown.** The other three failures were not dumped; they had the same message, in the same step.
