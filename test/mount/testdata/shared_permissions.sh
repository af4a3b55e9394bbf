# Makes calls as three users in the working directory, and prints each result. A local file system prints the same.
# Users 2001 and 2002 are in group 3000, and user 2003 is not.
umask 022
run_as() {
  local groups=--groups=3000
  [ "$1" != 2003 ] || groups=--clear-groups
  echo "$1: $2"
  setpriv --reuid="$1" --regid="$1" $groups bash -c "$2" 2>&1 || echo "failed"
}
mkdir -m 1777 sticky; mkdir -m 2775 project; chgrp 3000 project; mkdir -m 700 home; chown 2001:2001 home
run_as 2001 'echo denied > file'
run_as 2001 'echo private > home/file; ln -s file home/link; mkdir home/directory'
run_as 2002 'cat home/file; ls home'
run_as 2001 'echo first > sticky/file; mkdir sticky/directory'
run_as 2002 'cat sticky/file; rm -f sticky/file; mv sticky/file sticky/moved; rmdir sticky/directory'
run_as 2002 'echo own > sticky/own; mv -f sticky/own sticky/file; echo more >> sticky/file'
run_as 2002 'chmod 666 sticky/file; touch -d 2001-01-01 sticky/file; chown 2002 sticky/file; truncate -s 0 sticky/file'
run_as 2002 'python3 -c "import os; os.setxattr(\"sticky/file\", \"user.note\", b\"\")" 2>&1 | tail -1'
run_as 2001 'chown 2002 sticky/file; chgrp 2002 sticky/file; chgrp 3000 sticky/file'
run_as 2001 'umask 007; echo scene > project/scene; mkdir project/shot; echo layer > project/shot/layer; ln -s scene project/link'
run_as 2002 'echo edit >> project/scene; cat project/scene; touch project/scene; cp project/scene project/copy'
run_as 2002 'echo saved > project/shot/layer.tmp; mv project/shot/layer.tmp project/shot/layer'
run_as 2002 'exec 3> project/open; echo draft >&3; chgrp 2002 project/open; chmod 640 project/open; mv project/open project/closed'
run_as 2003 'cat project/scene; ls project/shot; mkdir project/other; test -w project; cd project/shot'
run_as 2003 'echo tool > sticky/tool; chmod 6755 sticky/tool'
chown 2001 sticky/tool
run_as 2001 'chmod 2755 sticky/tool; stat -c %a sticky/tool; chgrp 3000 sticky/tool; chmod 6775 sticky/tool'
run_as 2002 'echo changed >> sticky/tool'
chown -h 2003:2003 home/link
cp -a project archive
find . -mindepth 1 -printf '%p %y %m %U:%G\n' | sort
