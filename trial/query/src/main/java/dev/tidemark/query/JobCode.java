package dev.tidemark.query;

/** Where the job's own functions can run. */
public interface JobCode {
  /** For a query that declares none. */
  JobCode NONE =
      work -> {
        throw new IllegalArgumentException("there is no job whose functions it could call");
      };

  /** Does some work on a new thread whose context loader has the job's classes, and waits. */
  void run(Runnable work);
}
