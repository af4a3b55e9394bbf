# seeds-2: A store had a row that a cycle had freed

Status: open

Seen once by the catalog's developer, a model: `TestCampaign` seed 5 violated R11 in a working tree whose commit was not recorded.
It is not diagnosed. Seeds 700001 to 700400 did not show it on f321e47, but other schedules are no fix. Time ran out.

The lead saw R11 violated again with seed 800200 on d2eca42.

On d2eca42, seed 800200 violates R11.
