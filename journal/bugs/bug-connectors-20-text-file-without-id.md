# connectors-20: A Python text file has no `transaction_id`

Status: fixed

The tester of the connectors, a model, found it. `TextWriter` forwarded none of its buffer's attributes.

It has `transaction_id`, `committed` and `save_as`.

`test_interrupted_refusal_is_resolved_by_the_bridge` failed without the fix. The script passes. There is no cost.
