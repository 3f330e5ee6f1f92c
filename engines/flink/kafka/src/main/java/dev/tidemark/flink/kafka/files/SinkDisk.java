package dev.tidemark.flink.kafka.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import dev.tidemark.determinism.files.Demands;
import dev.tidemark.determinism.files.FileSinkCode;
import dev.tidemark.determinism.runtime.WrittenFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One trial's files, as lines. It is shared by all tasks and outlives them. A reader sees a line as
 * soon as it is in a file whose path does not mark it as unfinished. A file that is written again
 * with the lines that it had shows nothing new.
 */
final class SinkDisk implements WrittenFiles.Disk {
  /** Reads one sink's files. */
  public interface Reader {
    void line(byte[] bytes);

    /** The sink has replaced, moved or deleted lines that were read. */
    void takenBack(Path file);

    /** Whether the disk takes a write just now. */
    boolean hasRoom();

    /** Comes before each opening, move and delete. The task may die here, or the step fail. */
    boolean mayStep(Path file);

    /** Whether the caller has died in a step. What it writes as it unwinds reaches no file. */
    boolean isDead();
  }

  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final Map<String, Reader> readersByClass = new HashMap<>();
  private final Map<Path, List<String>> files = new HashMap<>();
  private final Map<Path, String> unbroken = new HashMap<>();
  private final Set<String> demands = new HashSet<>();
  private final Folders folders = new Folders();

  /** Lets a sink write here for the rest of the trial. False if another runs the same code. */
  public boolean serve(FileSinkCode sink, Reader reader) {
    if (sink.classes().stream()
        .anyMatch(name -> !readersByClass.getOrDefault(name, reader).equals(reader))) {
      return false;
    }
    if (readersByClass.isEmpty()) {
      WrittenFiles.mount(this);
    }
    sink.classes().forEach(name -> readersByClass.put(name, reader));
    demands.addAll(sink.demands());
    sink.paths().forEach(folders::name);
    return true;
  }

  @Override
  public boolean servesCaller() {
    return callersReader() != null;
  }

  private @Nullable Reader callersReader() {
    return caller().map(frame -> readersByClass.get(frame.getClassName())).orElse(null);
  }

  private static Optional<StackWalker.StackFrame> caller() {
    return WALKER.walk(
        frames ->
            frames
                .filter(frame -> frame.getDeclaringClass().getClassLoader() != null)
                .filter(frame -> !frame.getClassName().startsWith("dev.tidemark.determinism."))
                .filter(frame -> !frame.getClassName().startsWith(SinkDisk.class.getPackageName()))
                .findFirst());
  }

  private boolean callerDemandsIt() {
    return !demands.isEmpty()
        && caller()
            .map(
                frame ->
                    Demands.place(
                        frame.getClassName(), frame.getMethodName(), frame.getLineNumber()))
            .filter(demands::contains)
            .isPresent();
  }

  @Override
  public OutputStream open(Path file, List<OpenOption> options) throws IOException {
    if (!mayStep(file)) {
      throw new FileNotFoundException(file + " (" + LineStream.FULL + ")");
    }
    requireParent(file);
    if (isFile(file) && options.contains(CREATE_NEW)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    if (!isFile(file)
        && !folders.wasGuessed(file)
        && !(options.isEmpty() || options.contains(CREATE) || options.contains(CREATE_NEW))) {
      throw new NoSuchFileException(file.toString());
    }
    if (!options.contains(APPEND) && isUnfinished(file)) {
      files.remove(file);
    }
    boolean appends = options.contains(APPEND);
    String last = unbroken.remove(file);
    return new LineStream(new Cursor(file, appends), appends && last != null ? last : "");
  }

  private boolean mayStep(Path file) {
    Reader reader = Objects.requireNonNull(callersReader());
    return reader.mayStep(file) && reader.hasRoom();
  }

  private void requireParent(Path file) throws NoSuchFileException {
    if (!folders.hasParentOf(file)) {
      throw new NoSuchFileException(file.toString(), null, "the sink has not made its folder");
    }
  }

  @Override
  public boolean isFile(Path path) {
    return files.containsKey(path);
  }

  @Override
  public boolean isFolder(Path path) {
    if (callerDemandsIt()) {
      folders.demand(path);
    }
    return folders.answer(path) && !isFile(path);
  }

  @Override
  public void makeFolders(Path folder) {
    folders.make(folder);
  }

  @Override
  public void move(Path from, Path to, boolean replace) throws IOException {
    List<String> lines = files.get(from);
    if (lines == null) {
      throw new NoSuchFileException(from.toString());
    }
    if (isFile(to) && !replace) {
      throw new FileAlreadyExistsException(to.toString());
    }
    if (!mayStep(to)) {
      throw new FileSystemException(from.toString(), to.toString(), LineStream.FULL);
    }
    requireParent(to);
    unbroken.put(to, unbroken.getOrDefault(from, ""));
    remove(from);
    if (isUnfinished(to)) {
      files.put(to, lines);
    } else {
      Cursor cursor = new Cursor(to, false);
      lines.forEach(cursor::put);
      cursor.end();
    }
  }

  @Override
  public boolean delete(Path file) {
    if (isFile(file)) {
      // A full disk still deletes.
      boolean unused = Objects.requireNonNull(callersReader()).mayStep(file);
    }
    return remove(file);
  }

  private boolean remove(Path file) {
    unbroken.remove(file);
    List<String> lines = files.remove(file);
    if (lines != null && !lines.isEmpty() && !isUnfinished(file)) {
      Objects.requireNonNull(callersReader()).takenBack(file);
    }
    return lines != null;
  }

  private boolean isUnfinished(Path file) {
    return folders.isUnfinished(file);
  }

  /** A writer's place in a file. */
  private final class Cursor implements LineStream.Target {
    private final Reader reader = Objects.requireNonNull(callersReader());
    private final Path file;
    private final List<String> lines;
    private final boolean appends;
    private final boolean seen;
    private int next;

    Cursor(Path file, boolean appends) {
      this.file = file;
      this.appends = appends;
      lines = files.computeIfAbsent(file, absent -> new ArrayList<>());
      seen = !isUnfinished(file);
    }

    @Override
    public boolean hasRoom() {
      return reader.hasRoom();
    }

    @Override
    public void closed(String last, boolean whole) {
      if (!reader.isDead()) {
        unbroken.put(file, last);
        if (whole) {
          end();
        }
      }
    }

    void end() {
      if (!appends && next < lines.size() && seen) {
        reader.takenBack(file);
      }
    }

    @Override
    public void put(String line) {
      if (reader.isDead()) {
        return;
      }
      if (!appends && next < lines.size()) {
        if (!lines.get(next++).equals(line) && seen) {
          reader.takenBack(file);
        }
      } else {
        lines.add(line);
        next++;
        if (seen) {
          reader.line(line.getBytes(ISO_8859_1));
        }
      }
    }
  }
}
