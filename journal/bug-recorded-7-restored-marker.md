# recorded-7: A restored `marker_directory` or memory image hides a rollback

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. A file beside the marker now holds the kernel's boot ID, so one that outlasts a reboot, on any
file system or in a machine's disk image, counts as absent. Refusing other file systems than tmpfs would have broken existing
configurations. `TestMarkerOfAnotherBootVerifiesNoDisk` fails without it.

What remains: a memory image, or a marker that is copied back with its disk during one boot, restores everything that the machine
can compare. Only a recovery at every start could detect the second, against C10, and nothing the first.
