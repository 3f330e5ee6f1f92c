package dev.tidemark.protocol.client;

import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Token;
import dev.tidemark.protocol.message.Trust;
import java.util.List;
import java.util.UUID;

/**
 * Teams, tokens, authorities, and trust in machines. Each call can be repeated, and throws as
 * {@link ClusterClient} does.
 */
public final class AccessClient {
  private static final int CHANGE_MILLIS = 30_000;

  private final Failover failover;

  AccessClient(Failover failover) {
    this.failover = failover;
  }

  public List<Team> teams() {
    return failover.call(Call.get("/v1/teams")).as(Team.All.class).teams();
  }

  public Team setTeam(Team.Request request) {
    var once =
        new Team.Request(
            request.name(), request.weight(), request.pipelines(), UUID.randomUUID().toString());
    return post("/v1/teams", once).as(Team.class);
  }

  public List<Token> tokens() {
    return failover.call(Call.get("/v1/tokens")).as(Token.All.class).tokens();
  }

  public void grant(Token token) {
    post("/v1/tokens", token);
  }

  public void revoke(String name) {
    post("/v1/tokens/revoke", new Token.Name(name));
  }

  public List<Issuer> authorities() {
    return failover.call(Call.get("/v1/authorities")).as(Issuer.All.class).authorities();
  }

  public void trust(Issuer issuer) {
    post("/v1/authorities", issuer);
  }

  /** Retires every other authority that signs for the same nodes. */
  public void trustOnly(Issuer issuer) {
    post("/v1/authorities/retire-others", issuer);
  }

  public Trust machines() {
    return failover.call(Call.get("/v1/trust")).as(Trust.class);
  }

  public Trust change(Trust.Change change) {
    return post("/v1/trust", change).as(Trust.class);
  }

  private Answer post(String path, Object body) {
    return failover.call(Call.post(path, body).within(CHANGE_MILLIS));
  }
}
