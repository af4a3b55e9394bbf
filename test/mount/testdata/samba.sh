# Serves the share of $GUIDE on loopback. The paths of Samba's sockets must be short, so they are not in $LOCAL.
state=$(mktemp -d -p /tmp)
cd "$LOCAL" || exit
port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
{
  printf '%s\n' '[global]' "smb ports = $port" 'interfaces = 127.0.0.1' 'bind interfaces only = yes' \
    'disable netbios = yes' 'multicast dns register = no' 'load printers = no' "log file = $state/log"
  for name in {private,ncalrpc}' dir' {lock,state,cache,pid}' directory'; do echo "$name = $state"; done
  sed -n "/^\[store\]/,/^\`/ { /^\`/d; s|/srv/store|$MOUNT|; s|= root|= $(id -un)|; p }" "$GUIDE"
} > smb.conf
password=$(head -c 12 /dev/urandom | base32)
printf '%s\n' "$password" "$password" | pdbedit --configfile smb.conf --create --password-from-stdin --user "$(id -un)"
setsid /usr/sbin/smbd --foreground --no-process-group --debug-stdout --configfile "$PWD/smb.conf" < /dev/null &
server=$!
trap 'kill -- "-$server"; wait "$server" || true; rm -rf "$state"' EXIT
run_client() { smbclient //127.0.0.1/store --configfile smb.conf --port "$port" --user "$(id -un)%$password" -c "$1"; }
until run_client ls; do kill -0 "$server"; sleep 0.1; done

head -c 3M /dev/urandom > cache
echo first > first
run_client 'mkdir shot; put cache shot/cache.tmp; rename shot/cache.tmp shot/cache; scopy shot/cache shot/copy'
cmp cache "$PEER/shot/cache"
cmp cache "$PEER/shot/copy"

# Streams and DOS attributes are stored.
run_client 'put first shot/cache:note; setmode shot/cache +h'
run_client 'get shot/cache:note note'
cmp first note
[[ $(run_client 'allinfo shot/cache') =~ attributes:\ [A-Z]*H ]]

# A save succeeds beside a reader, and another machine's save and the history are visible at once.
exec 3< "$MOUNT/shot/copy"
run_client 'put first shot/copy'
cmp first "$PEER/shot/copy"
cmp cache - <&3
echo second > "$PEER/shot/copy"
versions=("$PEER"/shot/.cowstore-versions/copy/*)
run_client "get shot/copy second; get ${versions[0]#"$PEER"/} earlier"
cmp second "$PEER/shot/copy"
cmp earlier "${versions[0]}"

# Previous Versions has the snapshots of the share's root and of a directory below it.
"$COWSTORE" snapshot create "$ROOT" whole
echo third > "$PEER/shot/copy"
sleep 1 # Samba identifies a snapshot by its second.
"$COWSTORE" snapshot create "$ROOT/shot" part
echo fourth > "$PEER/shot/copy"
mapfile -t times < <(run_client 'allinfo shot/copy' | grep '^@GMT-' | sort)
test "${#times[@]}" = 2
run_client "get shot/${times[0]}/copy whole; get shot/${times[1]}/copy part"
test "$(cat whole part)" = $'second\nthird'

ln -s "$LOCAL/first" "$PEER/outside"
if run_client 'get outside'; then exit 1; fi
rm "$PEER/outside"

run_client 'deltree shot'
test -z "$(ls -A "$PEER")"
