package dev.tidemark.coordinator.artifact;

import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Transport;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.security.Tls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.X509TrustManager;

/** Calls to the other coordinators, over mutual TLS. */
public final class Peers implements AutoCloseable {
  private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final CoordinatorConfig config;
  private final Map<String, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final Transport transport;
  private volatile Supplier<List<Member>> voters;

  public Peers(CoordinatorConfig config, X509TrustManager trust) {
    this.config = config;
    voters = config::members;
    transport = new Transport(Tls.context(config.identity(), trust), null, url -> {});
  }

  /** From now on the members are those of the log, not those of the file. */
  public void follow(Supplier<List<Member>> members) {
    voters = members;
  }

  public List<Member> voters() {
    return voters.get();
  }

  public boolean isSelf(Member member) {
    return member.id().equals(config.self().id());
  }

  public List<Member> others() {
    return voters().stream().filter(member -> !isSelf(member)).toList();
  }

  /**
   * The others in random order, but those that failed lately come last: each may cost a timeout.
   */
  List<Member> likeliestFirst() {
    List<Member> others = new ArrayList<>(others());
    Collections.shuffle(others);
    Set<String> failed = failedLately();
    others.sort(Comparator.comparing(member -> failed.contains(member.id())));
    return others;
  }

  /** The others that have not failed lately, or all of them if none is left. */
  List<Member> answering() {
    Set<String> failed = failedLately();
    List<Member> well = others().stream().filter(member -> !failed.contains(member.id())).toList();
    return well.isEmpty() ? others() : well;
  }

  private Set<String> failedLately() {
    failedAtNanos.values().removeIf(atNanos -> System.nanoTime() - atNanos > SHUN_NANOS);
    return Set.copyOf(failedAtNanos.keySet());
  }

  /** Empty unless the member answers with a success. */
  public Optional<Answer> call(Member member, Call call) {

    try {
      return Optional.of(transport.send(config.urlToDial(member), call)).filter(Answer::ok);
    } catch (IOException e) {
      failedAtNanos.put(member.id(), System.nanoTime());
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
