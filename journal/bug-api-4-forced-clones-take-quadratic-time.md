# api-4: Forced clones need one refused commit for each mispredicted path

Status: open

Found by a tester, a model, on d2eca42. The cause comes from reading. No fix was attempted, because time ran out.

- Script: `forced_clones_take_quadratic_time.sh`. Promises: U8, and the 10,000 operations of docs/go-library.md. Passes on fd9302c: a regression of the fix of library-7.
- Harm: a directory rename and 3,000 forced clones onto its files have not committed after 30 s on an idle cluster. fd9302c takes 0.1 s.
- Cause: `predictDestination` (forced_clone.go) ignores earlier operations that create the path, and `commitStrict` corrects one file for each attempt, which resends all operations.
