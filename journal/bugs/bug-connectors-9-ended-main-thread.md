# connectors-9: After the main thread's `pthread_exit`, a child's exit publishes half a file

Status: fixed

The connectors tester, a model, wrote from a process whose main thread had ended. Its `/proc/PID/fd` is empty, so the
search found no holder. `listDescriptors` then reads another thread's.

`testHolderWithoutMainThread` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
