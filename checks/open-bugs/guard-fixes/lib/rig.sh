# Sourced after common.sh. Needs mvn. OLD_RELEASES holds 0.7.0. FLINK is 1.20.3 (the default) or 2.3.0.
rm lib/*
old=$(ls "${OLD_RELEASES:-}"/0.7.0/maven/dev/tidemark/tidemark-watermark-guard/*/*[0-9].jar) || cannot "set OLD_RELEASES"
new=$(ls "$TIDEMARK_HOME"/maven/dev/tidemark/tidemark-watermark-guard/*/*.jar | grep -vE 'sources|javadoc') || cannot "the release has no guard"
fetch flink org.apache.flink:flink-{clients,streaming-java,connector-base,connector-files}:"${FLINK:-1.20.3}"
javac -nowarn -proc:none -cp "flink/*:$old" -d classes "$shared/Rig.java" 2>javac.log || cannot "javac: $(cat javac.log)"
rig() { # old or new, steps...: appends to old.txt or new.txt
  local which=$1; shift
  echo "With the $which guard:"
  timeout 150 java -Xmx1g -XX:TieredStopAtLevel=1 -Djava.io.tmpdir="$work" -Dport="$port" --add-opens=java.base/java.util=ALL-UNNAMED \
    -cp "classes:flink/*:${!which}" Rig "$@" 2>flink.log | cut -c1-520 | tee -a "$which.txt"
  grep -qF "${!#} " "$which.txt" || cannot "the rig did not end: $(tail -n 8 flink.log)"
}
