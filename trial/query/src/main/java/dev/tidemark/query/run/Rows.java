package dev.tidemark.query.run;

/** A step of a plan, with all before it, ready to run any number of times. */
public interface Rows {
  void forEach(Shelf shelf, RowSink out);
}
