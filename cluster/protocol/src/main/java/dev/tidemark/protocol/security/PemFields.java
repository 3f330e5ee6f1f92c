package dev.tidemark.protocol.security;

import dev.tidemark.verdict.BadInputException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks PEM text while its file is read, so that an error names the file and the field. */
public final class PemFields {
  private PemFields() {}

  public static void requireCertificates(String field, @Nullable String pem) {
    require(field, pem, "a certificate in PEM", text -> Tls.split(text).forEach(Tls::certificate));
  }

  static void requireKey(String field, @Nullable String pem) {
    require(field, pem, "an EC key in PKCS #8 PEM", Tls::key);
  }

  private static void require(
      String field, @Nullable String pem, String kind, Consumer<String> parser) {
    if (pem == null) {
      throw new BadInputException("'" + field + "' is missing");
    }
    try {
      parser.accept(pem);
    } catch (BadInputException e) {
      throw new BadInputException(
          "'%s' is not %s. The file may be cut short".formatted(field, kind), e);
    }
  }
}
