package dev.tidemark.determinism.rewrite;

import java.util.regex.Pattern;

/**
 * The code that is trusted to be safe for threads, by its package. Whatever else is in a job's jars
 * is taken for the job's own: a team's helper can be in any package.
 */
public final class KnownLibraries {
  private static final String PLATFORM = "java javax jdk sun com.sun jakarta org.w3c org.xml";

  /** Flink, its connectors and formats, and what they bring. */
  private static final String CONNECTORS =
      """
      org.apache io.confluent dev.tidemark com.esotericsoftware com.twitter.chill org.objenesis
      org.codehaus org.h2 org.rocksdb org.xerial net.jpountz com.github.luben io.airlift javassist
      org.postgresql com.mysql com.zaxxer org.roaringbitmap com.ctc.wstx com.thoughtworks.paranamer
      io.netty io.swagger com.squareup okio okhttp3 software.amazon com.amazonaws org.snakeyaml
      org.objectweb net.bytebuddy org.locationtech org.threeten""";

  private static final String GENERAL =
      """
      org.slf4j ch.qos com.github.benmanes org.ehcache org.terracotta org.glassfish com.codahale
      io.dropwizard io.micrometer io.prometheus org.HdrHistogram org.LatencyUtils com.fasterxml
      tools.jackson com.google com.alibaba.fastjson2 com.jayway net.minidev com.typesafe org.yaml
      scala kotlin kotlinx org.joda dev.failsafe it.unimi reactor io.reactivex""";

  /** A relocated copy counts too. Short names would match a team's own packages, so only first. */
  private static final Pattern KNOWN = pattern(PLATFORM + " " + CONNECTORS + " " + GENERAL);

  private static final Pattern RELOCATED = Pattern.compile("\\.(shaded?|shadow|relocated)\\.");

  private KnownLibraries() {}

  private static Pattern pattern(String packages) {
    StringBuilder any = new StringBuilder("(^|\\.)(shaded?|shadow|relocated)\\.");
    for (String name : packages.split("\\s+", -1)) {
      any.append(name.contains(".") ? "|(^|\\.)" : "|^").append(Pattern.quote(name + "."));
    }
    return Pattern.compile(any.toString());
  }

  public static boolean has(String className) {
    return KNOWN.matcher(className).find();
  }

  static boolean hasInternalName(String internalName) {
    return has(internalName.replace('/', '.'));
  }

  /**
   * Whether the job's team wrote the class. A connector's package may start like an example's.
   *
   * @param ownPrefix the entry point's organisation, which may lie within a known library's package
   */
  public static boolean isJobsOwn(String className, String ownPrefix) {
    return (className.startsWith(ownPrefix) || !has(className))
        && !className.startsWith("org.apache.flink.connector.")
        && !className.startsWith("org.apache.flink.streaming.connectors.")
        && !RELOCATED.matcher(className).find();
  }
}
