package dev.tidemark.protocol.security;

/**
 * A node's certificate and private key, as PEM text.
 *
 * <p>A cluster has two authorities, one for coordinators and one for workers. Workers run uploaded
 * code, so their key must open no door that is meant for a coordinator.
 */
public record Identity(String certificate, String key) {
  public Identity {
    PemFields.requireCertificates("certificate", certificate);
    PemFields.requireKey("key", key);
  }

  @Override
  public String toString() {
    return "Identity[hidden]";
  }
}
