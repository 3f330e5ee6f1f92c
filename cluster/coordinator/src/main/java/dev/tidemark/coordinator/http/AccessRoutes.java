package dev.tidemark.coordinator.http;

import dev.tidemark.coordinator.service.AccessService;
import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Token;
import java.util.List;
import java.util.function.Function;

/** The routes for teams, tokens and authorities. */
@SuppressWarnings("FutureReturnValueIgnored") // The dispatcher waits for an action's future.
final class AccessRoutes {
  private AccessRoutes() {}

  static List<Route> of(AccessService access) {
    return List.of(
        Route.of("GET /v1/teams", call -> access.teams(), Right.READ, Right.ADMINISTER),
        Route.of("GET /v1/tokens", call -> access.tokens(), Right.ADMINISTER),
        Route.of("GET /v1/authorities", call -> access.authorities(), Right.ADMINISTER),
        change("/v1/teams", Team.Request.class, access::setTeam),
        change("/v1/tokens", Token.class, access::grant),
        change("/v1/tokens/revoke", Token.Name.class, token -> access.revoke(token.name())),
        change("/v1/authorities", Issuer.class, access::trust),
        change("/v1/authorities/retire-others", Issuer.class, access::trustOnly));
  }

  private static <T> Route change(String path, Class<T> body, Function<T, Object> action) {
    return Route.of("POST " + path, call -> action.apply(call.json(body)), Right.ADMINISTER)
        .blocking();
  }
}
