package dev.tidemark.protocol.message;

import java.util.List;

/**
 * Every pipeline, in order of name.
 *
 * @param latest the newest run of its newest commit. A commit is as old as its first run
 * @param deployed for those that have a deployed commit
 */
public record Pipelines(List<RunPage.Summary> latest, List<Deployment> deployed) {}
