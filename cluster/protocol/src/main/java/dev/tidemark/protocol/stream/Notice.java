package dev.tidemark.protocol.stream;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator says of the lead: when a stream opens, whenever that changes, and when pinged.
 *
 * @param leader the URL of the other coordinator that it believes to lead
 * @param members the URLs of them all
 */
public record Notice(boolean leads, @Nullable String leader, List<String> members) {}
