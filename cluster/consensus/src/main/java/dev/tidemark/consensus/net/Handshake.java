package dev.tidemark.consensus.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.consensus.LogConfig;
import dev.tidemark.consensus.PeerTls;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Turns a socket into a {@link Connection}. Both ends prove that they are members; then the caller
 * names the wire version, the group and whom it means to reach, so that a wrong address can never
 * make one node count as another.
 */
public final class Handshake {
  private static final String VERSION = "tidemark-log/1";
  private static final int TIMEOUT_MILLIS = 3_000;

  /**
   * A cold caller on busy cores can take seconds over its part. Hanging up would waste what both
   * have computed, and it would only call again.
   */
  private static final int LISTENER_MILLIS = 10_000;

  private record Tls(SSLContext context, String unit) {}

  private final LogConfig config;
  private final @Nullable Tls tls;

  public Handshake(LogConfig config) throws IOException {
    this.config = config;
    PeerTls peerTls = config.tls();
    tls = peerTls == null ? null : new Tls(context(peerTls), peerTls.unit());
  }

  Connection asCaller(Socket socket, String peer) throws IOException {
    Connection connection = new Connection(socket, secure(socket, true));
    connection.send(greeting(peer).getBytes(UTF_8), TIMEOUT_MILLIS);
    connection.receive(TIMEOUT_MILLIS);
    return connection;
  }

  Connection asListener(Socket socket) throws IOException {
    Connection connection = new Connection(socket, secure(socket, false));
    String wanted = new String(connection.receive(LISTENER_MILLIS), UTF_8);
    String actual = greeting(config.self());
    if (!wanted.equals(actual)) {
      PeerRefusal refusal = new PeerRefusal("that address belongs to " + actual);
      connection.refuse(refusal, TIMEOUT_MILLIS);
      throw refusal;
    }
    connection.send(new byte[0], TIMEOUT_MILLIS);
    return connection;
  }

  private String greeting(String id) {
    return id + " of group " + config.group() + " (" + VERSION + ")";
  }

  private Socket secure(Socket plain, boolean caller) throws IOException {
    if (tls == null) {
      return plain;
    }
    String host = plain.getInetAddress().getHostAddress();
    SSLSocket socket =
        (SSLSocket)
            tls.context().getSocketFactory().createSocket(plain, host, plain.getPort(), true);
    socket.setEnabledProtocols(new String[] {"TLSv1.3"});
    socket.setUseClientMode(caller);
    socket.setNeedClientAuth(true);
    socket.setSoTimeout(caller ? TIMEOUT_MILLIS : LISTENER_MILLIS);
    socket.startHandshake();
    socket.setSoTimeout(0);
    String subject = socket.getSession().getPeerPrincipal().getName();
    if (!hasUnit(subject, tls.unit())) {
      throw new SSLPeerUnverifiedException(
          "the certificate " + subject + " lacks OU=" + tls.unit());
    }
    return socket;
  }

  private static boolean hasUnit(String subject, String unit) throws IOException {
    try {
      List<Rdn> parts = new LdapName(subject).getRdns();
      return parts.contains(new Rdn("OU", unit));
    } catch (InvalidNameException e) {
      throw new IOException("the certificate's subject cannot be read: " + subject, e);
    }
  }

  private static SSLContext context(PeerTls tls) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {tls.keys()}, new TrustManager[] {tls.trust()}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot set up TLS: " + e.getMessage(), e);
    }
  }
}
