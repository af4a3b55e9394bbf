# seeds-4: In one simulation seed, a client could not commit after the last fault

Status: open

Found by the lead developer, a model: in seed 800505 on d2eca42, no partition stored 3 replicas within 30 s. It is not
diagnosed. No fix was attempted, because time ran out.
