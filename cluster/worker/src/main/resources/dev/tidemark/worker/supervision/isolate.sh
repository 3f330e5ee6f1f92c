#!/bin/sh
# Usage: ROOT JARS [show|hide|jars PATH]... -- COMMAND...
# Runs as root of new user, mount, network, IPC and PID namespaces. It makes the folder ROOT the whole
# file system, so that all that the command writes lands there, and then runs the command.
set -eu
PATH=/usr/sbin:/usr/bin:/sbin:/bin
cd -P "$1"
root=$PWD
given=$2
shift 2
mount --bind "$root" "$root"
cd "$root"
# The folder as it is under all that will be mounted on it.
mkdir old
mount --bind . old

place() {
  if [ -d "$1" ]; then mkdir -p ".$1"; elif [ ! -e ".$1" ]; then mkdir -p ".${1%/*}" && : >".$1"; fi
}
show() {
  [ -e "$1" ] || return 0
  place "$1"
  mount --rbind "$1" ".$1"
  mount -o remount,bind,ro "$root$1"
}
# A hidden folder is like any other that is not shown: it is empty, and takes the command's own files.
hide() {
  if [ -d ".$1" ]; then
    mkdir -p "old$1"
    mount --bind "old$1" ".$1"
  elif [ -e ".$1" ]; then
    mount --bind /dev/null ".$1"
  fi
}
jars() {
  mkdir -p ".$1"
  mount --bind "$given" ".$1"
  mount -o remount,bind,ro "$root$1"
}

for path in /usr /bin /sbin /lib /lib64 /sys /etc/alternatives /etc/ld.so.cache /etc/java* /etc/crypto-policies \
  /etc/ssl/certs /etc/pki/java /etc/hosts; do
  show "$path"
done
while [ "$1" != -- ]; do
  "$1" "$2"
  shift 2
done
shift
umount old
mkdir -p dev/shm etc proc tmp
# Linux gives no new /proc where parts of the old one are covered, as they are in a container.
mount -t proc proc proc 2>/dev/null || mount --rbind /proc proc
for path in /dev/null /dev/zero /dev/random /dev/urandom; do
  place "$path"
  mount --rbind "$path" ".$path"
done
ln -s /proc/self/fd dev/fd
echo 'runner:x:65534:65534::/tmp:/bin/sh' >etc/passwd

pivot_root . old
umount -l /old
cd /tmp
# A second user namespace takes away the right to undo all this. PostgreSQL also refuses root.
# This shell stays as process 1, which must collect orphans. It never ends with 1, since some
# releases of unshare do if this shell is killed.
unshare --map-user=65534 --map-group=65534 "$@" || exit $(($? == 1 ? 125 : $?))
