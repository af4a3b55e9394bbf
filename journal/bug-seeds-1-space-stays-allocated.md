# seeds-1: A store keeps space allocated 24 hours after the last fault

Status: open

Found by the lead developer, a model: simulation seed 700068 on f321e47 ends with 785,024 allocated bytes for 27,315 live ones.
It is not diagnosed. The longer quarantine of recorded-6 is a guess, so it may be a regression. Time ran out.

A replay on f321e47 failed with the same numbers. The lead saw a similar failure with seed 800602 on d2eca42.

On d2eca42, seeds 800178 and 800602 fail with the same message.
