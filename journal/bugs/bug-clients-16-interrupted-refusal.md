# clients-16: An interrupted Python commit that did not take effect can never be resolved

Status: fixed

The tester of the command line and Python, a model, found it. The bridge abandoned the transaction, and recorded only
successes.

The bridge records refusals too. Text files have `transaction_id`, `committed` and `save_as`.

`test_interrupted_refusal_is_resolved_by_the_bridge` failed without the fix. The script passes. There is no cost.
