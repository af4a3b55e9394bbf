# catalog-1: A backup that is downloaded without a leader is not audited

Status: open

Found by a model that read `recordCall`, and shown by `unconfirmed_backup_is_not_audited.sh`. It breaks A19.

Without a leader no record can be stored, and refusing the download would break BR4. The replica writes a warning with the user's name to its
own log. Appending the record later needs a queue on that replica's disk, which is a new format, and the download must change no replica
(BR4). A queue in memory would be lost by the restore that usually follows. No fix was made.
