# HDF5 locks its files and updates them in place.
head -c 4M /dev/urandom > "$LOCAL/density.bin"
for output in "$LOCAL/expected.h5" cache.h5; do
	h5import "$LOCAL/density.bin" -dims 1024,1024 -path density -type IN -size 32 -outfile "$output"
done
h5copy -i "$LOCAL/expected.h5" -o cache.h5 -s density -d copy
h5repack -l CHUNK=128x128 -f GZIP=1 cache.h5 packed.h5
h5diff "$LOCAL/expected.h5" "$PEER/cache.h5" density
h5diff "$LOCAL/expected.h5" "$PEER/packed.h5" density copy
