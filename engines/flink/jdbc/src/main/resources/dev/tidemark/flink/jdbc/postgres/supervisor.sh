#!/bin/sh
# Runs a server in the current folder until standard input ends, as it does however the runner ends, and then removes the folder.
# A line on standard input says that server.tar is there.
trap '' HUP INT TERM PIPE
folder=$PWD
trap 'tail -n 5 "$folder/log" 2>/dev/null; cd /; rm -rf "$folder"' EXIT
read -r _ || exit
umask 022
tar -xf server.tar --no-same-owner && rm server.tar && mkdir -m 700 home || exit

# PostgreSQL refuses root. Its initdb needs a user with a name. The server gets one with none, under which nothing else runs.
as_nobody='' as_server=''
if [ "$(id -u)" = 0 ]; then
  as_nobody='setpriv --reuid=65534 --regid=65534 --clear-groups'
  as_server='setpriv --reuid=60999 --regid=60999 --clear-groups --pdeathsig QUIT'
  chmod 711 . && chown 65534:65534 home || exit
elif setpriv --pdeathsig QUIT true 2>/dev/null; then
  as_server='setpriv --pdeathsig QUIT'
fi
$as_nobody bin/initdb -D home/data --no-sync --auth=trust --username=tidemark --wal-segsize=1 \
  --encoding=UTF8 --locale=C --locale-provider=icu --icu-locale=en-US >log 2>&1 </dev/null || exit
cat server.conf >>home/data/postgresql.conf || exit
[ -z "$as_nobody" ] || chown -R 60999:60999 home || exit

exec 3<&0
$as_server bin/postgres -D home/data -k "$folder/home" >log 2>&1 </dev/null 3<&- &
server=$!
{
  read -r _ <&3
  kill -QUIT "$server"
} >/dev/null 2>&1 &
watcher=$!
wait "$server"
kill -KILL "$watcher" 2>/dev/null
