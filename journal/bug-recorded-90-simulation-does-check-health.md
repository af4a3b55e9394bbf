# recorded-90: The simulation does not check health under network faults

Status: open

Collected from the journal by a model: The simulation probes no health under network rules, and requires no alert for slow, flapping or method-failing nodes. D3, O6; test/simulation/health_test.go:58.

No fix was attempted: time ran out.
