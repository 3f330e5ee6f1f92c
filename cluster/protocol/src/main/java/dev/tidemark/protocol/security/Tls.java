package dev.tidemark.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.verdict.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Turns PEM text into the JDK's TLS objects. Only the cluster's own authorities are trusted. */
public final class Tls {
  public static final String PROTOCOL = "TLSv1.3";

  private Tls() {}

  public static SSLContext context(@Nullable Identity identity, List<String> authorities) {
    return context(identity, trustManager(authorities));
  }

  public static SSLContext context(@Nullable Identity identity, X509TrustManager trust) {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          identity == null ? new KeyManager[0] : new KeyManager[] {keyManager(identity)},
          new TrustManager[] {trust},
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JVM has no " + PROTOCOL, e);
    }
  }

  public static X509ExtendedKeyManager keyManager(Identity identity) {
    return new SingleKey(certificate(identity.certificate()), key(identity.key()));
  }

  /** A text may hold several certificates, as it does while an authority is being replaced. */
  public static X509TrustManager trustManager(List<String> authorities) {
    try {
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      for (String authority : authorities) {
        for (String pem : split(authority)) {
          store.setCertificateEntry("authority-" + store.size(), certificate(pem));
        }
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new BadInputException("An authority cannot be used: " + e.getMessage(), e);
    }
  }

  /** Each certificate of a PEM text, as a text of its own. */
  public static List<String> split(String pem) {
    return Stream.of(pem.strip().split("(?<=-----END CERTIFICATE-----)(?=[\\s\\S]*-----BEGIN)"))
        .map(one -> one.strip() + "\n")
        .toList();
  }

  public static X509Certificate certificate(String pem) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(pem.getBytes(UTF_8)));
    } catch (CertificateException e) {
      throw new BadInputException("A certificate is not valid PEM: " + e.getMessage(), e);
    }
  }

  public static PrivateKey key(String pem) {
    try {
      byte[] der = Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", ""));
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new BadInputException("A private key is not an EC key in PKCS #8 PEM", e);
    }
  }
}
