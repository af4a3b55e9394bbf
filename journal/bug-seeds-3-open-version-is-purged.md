# seeds-3: In one simulation seed, a version was purged while it was open under a live lease

Status: open

Found by the lead developer, a model: seed 801492 violates R4 on d2eca42. It is not diagnosed. No fix was attempted, because
time ran out.
