package dev.tidemark.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One tab of headless Chromium, driven by its DevTools protocol. No name resolves in it. */
final class Browser implements AutoCloseable, WebSocket.Listener {
  static final Path CHROMIUM = Path.of("/usr/bin/chromium");

  private final Map<Integer, CompletableFuture<JsonNode>> replies = new ConcurrentHashMap<>();
  private final StringBuilder message = new StringBuilder();
  private final Process process;
  private final WebSocket socket;
  private @Nullable String session;
  private int calls;
  private volatile String password = "";

  /** The origin of each login prompt that was answered. */
  final List<String> prompts = new CopyOnWriteArrayList<>();

  Browser(Path profile) throws IOException {
    this(profile, null);
  }

  /**
   * @param home has the user's store of certificates. If it is null, any certificate will do
   */
  Browser(Path profile, @Nullable Path home) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                CHROMIUM.toString(),
                "--headless",
                "--disable-gpu",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--remote-debugging-port=0",
                "--user-data-dir=" + profile));
    if ("root".equals(System.getProperty("user.name"))) {
      command.add("--no-sandbox");
    }
    ProcessBuilder builder = new ProcessBuilder(command);
    if (home == null) {
      command.add("--ignore-certificate-errors");
    } else {
      builder.environment().put("HOME", home.toString());
    }
    process =
        builder
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      List<String> address = TestCluster.await(() -> portAndPath(profile));
      URI uri = URI.create("ws://127.0.0.1:" + address.get(0) + address.get(1));
      socket = HttpClient.newHttpClient().newWebSocketBuilder().buildAsync(uri, this).join();
      JsonNode tab = call("Target.createTarget", Map.of("url", "about:blank")).path("targetId");
      session =
          call("Target.attachToTarget", Map.of("targetId", tab, "flatten", true))
              .path("sessionId")
              .asText();
      resize(1200);
    } catch (RuntimeException | AssertionError e) {
      process.destroyForcibly();
      throw e;
    }
  }

  private static Optional<List<String>> portAndPath(Path profile) {
    Path file = profile.resolve("DevToolsActivePort");
    try {
      return Files.exists(file)
          ? Optional.of(Files.readAllLines(file)).filter(lines -> lines.size() == 2)
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the page's text, once it has loaded. */
  String open(String address) {
    evaluate("window.left = true");
    call("Page.navigate", Map.of("url", address));
    await("!window.left && document.readyState === 'complete'");
    return text();
  }

  /** From now on, a person types this at each login prompt. */
  void answerPromptsWith(String typed) {
    password = typed;
    call("Fetch.enable", Map.of("handleAuthRequests", true));
  }

  private void onEvent(String method, JsonNode event) {
    if (method.equals("Fetch.requestPaused")) {
      call("Fetch.continueRequest", Map.of("requestId", event.path("requestId")));
    } else if (method.equals("Fetch.authRequired")) {
      prompts.add(event.path("authChallenge").path("origin").asText());
      var typed = Map.of("response", "ProvideCredentials", "username", "me", "password", password);
      call(
          "Fetch.continueWithAuth",
          Map.of("requestId", event.path("requestId"), "authChallengeResponse", typed));
    }
  }

  String text() {
    return evaluate("document.body.innerText");
  }

  String evaluate(String script) {
    JsonNode result = call("Runtime.evaluate", Map.of("expression", script));
    assertThat(result.get("exceptionDetails")).as(script).isNull();
    return result.path("result").path("value").asText();
  }

  /** The page may be left or half loaded meanwhile, so an error only means "not yet". */
  void await(String condition) {
    try {
      TestCluster.await(
          () ->
              Optional.of(call("Runtime.evaluate", Map.of("expression", condition)))
                  .filter(reply -> reply.path("result").path("value").asBoolean()));
    } catch (AssertionError e) {
      throw new AssertionError("Never true: " + condition + "\n" + text(), e);
    }
  }

  void awaitText(String words) {
    await("document.body.innerText.includes(" + Json.MAPPER.valueToTree(words) + ")");
  }

  void resize(int width) {
    call(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false));
  }

  void screenshot(Path file) throws IOException {
    JsonNode shot = call("Page.captureScreenshot", Map.of("captureBeyondViewport", true));
    Files.write(file, Base64.getDecoder().decode(shot.path("data").asText()));
  }

  private JsonNode call(String method, Map<String, Object> parameters) {
    return send(method, parameters).orTimeout(2, TimeUnit.MINUTES).join().path("result");
  }

  private synchronized CompletableFuture<JsonNode> send(
      String method, Map<String, Object> parameters) {
    CompletableFuture<JsonNode> reply = new CompletableFuture<>();
    replies.put(++calls, reply);
    var request = Json.MAPPER.createObjectNode().put("id", calls).put("method", method);
    request.set("params", Json.MAPPER.valueToTree(parameters));
    if (session != null) {
      request.put("sessionId", session);
    }
    socket.sendText(request.toString(), true).join();
    return reply;
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
    message.append(part);
    if (last) {
      try {
        JsonNode reply = Json.MAPPER.readTree(message.toString());
        Optional.ofNullable(replies.remove(reply.path("id").asInt()))
            .ifPresent(waiting -> waiting.complete(reply));
        if (reply.path("method").asText().startsWith("Fetch.")) {
          Threads.named("browser-event")
              .newThread(() -> onEvent(reply.path("method").asText(), reply.path("params")))
              .start();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      message.setLength(0);
    }
    from.request(1);
    return null;
  }

  @Override
  public void close() {
    List<ProcessHandle> all = new ArrayList<>(process.descendants().toList());
    all.add(0, process.toHandle());
    all.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
  }
}
