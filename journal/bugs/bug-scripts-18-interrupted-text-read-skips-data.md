# scripts-18: After an interrupted read of a text file, the next one skips data

Status: fixed

The tester of scripts, a model, found it. No error was raised.

**Cause.** The interrupt arrived in the decoder, after the binary file had returned the bytes.

**Fix.** The text file itself requires a `seek` after such a failure.

**Test.** `test_interrupted_decoder_skips_no_text` was seen to fail without the fix.

**Cost.** Two more Python calls for each line.

A new tester, a model, saw no skipped text in 100 trials that interrupted `read` or `readline`, and found turns-3 with `readlines`.
