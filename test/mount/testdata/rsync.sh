# A tree keeps its content, modes, times and symbolic links through rsync and tar.
source="$LOCAL/shot"
mkdir -p "$source"/{cache,empty,"naïve name"}
for index in $(seq 40); do
	head -c $((index * index * 301)) /dev/urandom > "$source/cache/$index.bin"
done
truncate -s 20M "$source/sparse"
echo text > "$source/naïve name/read-only"
chmod 444 "$source/naïve name/read-only"
ln -s cache/40.bin "$source/latest"
find "$source" -exec touch -h -d 2020-02-03 {} +

compare_tree() { rsync -aci --delete --dry-run "$source/" "$PEER/$1/" | diff /dev/null -; }

tar -C "$LOCAL" -cSf archive.tar shot
tar -xf archive.tar
tar -C "$PEER" -df "$PEER/archive.tar"
compare_tree shot

rsync -aS "$source/" copy/
compare_tree copy
for method in --whole-file --inplace; do
	echo "$method" >> "$source/cache/40.bin"
	rm -f "$source/cache/1.bin"
	rsync -a --delete "$method" "$source/" copy/
	compare_tree copy
done
