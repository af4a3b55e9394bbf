# scripts-23: `simplecache::` overwrites an existing file in mode `x`

Status: open

The tester of scripts, a model, found it. It shows with fsspec 2022.11 and 2026.9 (PY1).

**Cause.** The cache writes a local file and uploads it by a plain `put`, so cowstore never learns the mode.

**Fix.** None: it needs a change to fsspec.

**Test.** `test/bugs/testdata/scripts/simplecache_exclusive_open_overwrites.sh`
