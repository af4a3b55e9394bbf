# Concurrent connections on one mount exclude each other, and a database survives a killed connection.
for mode in delete wal; do
	sqlite3 $mode.db "pragma journal_mode=$mode; create table assets(content blob)"
	process_ids=()
	for _ in 1 2 3; do
		for _ in $(seq 8); do
			sqlite3 -cmd '.timeout 120000' $mode.db 'insert into assets values (randomblob(30000))'
		done &
		process_ids+=($!)
	done
	for process_id in "${process_ids[@]}"; do wait "$process_id"; done

	sqlite3 $mode.db 'insert into assets values (1)' 'pragma cache_size=2' begin \
		'insert into assets select randomblob(30000) from assets' '.shell kill -KILL $PPID' || true
	test "$(sqlite3 "$PEER/$mode.db" 'pragma integrity_check; select count(*) from assets')" = $'ok\n25'
done
