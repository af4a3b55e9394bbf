# clients-11: Ctrl-C of `producer | cowstore put -` can commit an empty file

Status: fixed

The tester of the command line and Python, a model, found it. The signal killed the producer, and the end of the input
overtook the cancellation of the context.

At the end of a stream, `put` and `patch` wait 10 ms for the job's other signals, take any pending signal, wait for the
handlers that other threads are running, and fail if one arrived. A build with cgo lacks the wait for other threads. A
producer that dies alone still looks like one that has finished.

`TestInputFailsAfterASignalThatHasNotEndedTheContext` failed with the check removed. `TestSignalEndsATransferThroughAPipe`
sends real signals, but its 20 rounds did not hit the race on the unfixed build. The script passes. Cost: 10 ms for each
command that reads a pipe.
