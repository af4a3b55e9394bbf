# connectors-16: fsspec's `mv` of a symlink onto its target destroys the file

Status: fixed

The tester of the connectors, a model, found it. Only the paths of the links were compared.

`mv` refuses it, as mv(1) does.

`test_move_of_a_symlink_keeps_its_target` failed without the fix. The script passes. Cost: a lookup for each source.
