package dev.tidemark.query.sql;

import java.util.List;

/** A table that may be what a changelog ends with. */
public interface Changes {
  /** Ends the name of the table of all its changes. That has {@link #IS_DELETE} as well. */
  String SUFFIX = "_changes";

  String IS_DELETE = "is_delete";

  /** The columns of its key. Empty if it is no changelog's. */
  List<String> primaryKey();

  String timeColumn();
}
