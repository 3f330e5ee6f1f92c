package dev.tidemark.protocol.security;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.X509TrustManager;

/** Trusts a list of authorities that may change while the node runs. */
public final class ChangingTrust implements X509TrustManager {
  private final Supplier<List<String>> authorities;
  private List<String> known;
  private X509TrustManager trust;

  public ChangingTrust(Supplier<List<String>> authorities) {
    this.authorities = authorities;
    known = authorities.get();
    trust = Tls.trustManager(known);
  }

  private synchronized X509TrustManager current() {
    List<String> now = authorities.get();
    if (!now.equals(known)) {
      trust = Tls.trustManager(now);
      known = now;
    }
    return trust;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    current().checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    current().checkServerTrusted(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return current().getAcceptedIssuers();
  }
}
