# calls-4: fsspec's `mv` of a symlink onto the symlink that it points to makes a loop

Status: fixed

Found by the tester of the clients' fixes, a model. With `a -> b -> file`, `mv(a, b)` left `b -> b`. The check compared the destination only with the final target.

It now compares it with every link that the resolution follows, and raises `ValueError`.

`test_move_of_a_symlink_keeps_an_intermediate_link` was seen to fail before the fix. Cost: moving a symlink over an entry takes a lookup for each path component.
