# guides-7: A mount's append or a rebase that needs over 20 s keeps losing

Status: open

Found by a tester, a model, who compared docs/performance.md and docs/go-library.md with the promises. Promises: M17, GO9. It is what remains of recorded-50 and library-12.

- A mount behind an uplink of 320 kbit/s appended 1,000,000 bytes, while another mount appended a line each second. After 300 s it had sent 11 MB and committed nothing, in 2 of 2 runs
  and on fd9302c. `close` returned only after the other writer had stopped, and nothing was logged. Alone, the append took 29 s. At 1 Mbit/s, it committed at its fifth upload.
- A client behind 400 kbit/s edited every 64th block of 4 KiB in 96 MiB with `Rebase`, while another edited their successors every 7 s. It got `ErrConflict` after 295 s,
  in 2 of 2 runs. Beside one such commit, it succeeded in 147 s.

**Cause.** A turn lasts at most 20 s. The mount uploads a lost append again, and `maxExpiredTurnCount` ends a rebase.

There is no script, because a run takes minutes.
