# Each job writes and verifies its file, and then verifies it again through the other mount.
run_job() {
	local common=(--size=16M --verify=crc32c --verify_fatal=1 --verify_state_save=0 --minimal "$@")
	fio --directory="$MOUNT" "${common[@]}"
	fio --directory="$PEER" "${common[@]}" --verify_only
}
run_job --name=sequential --rw=write --bs=1M
run_job --name=random --rw=randwrite --bs=12k --fsync=300 --numjobs=2
run_job --name=mapped --rw=randwrite --bs=4k --ioengine=mmap --end_fsync=1
run_job --name=direct --rw=randwrite --bs=64k --ioengine=libaio --iodepth=8 --direct=1
