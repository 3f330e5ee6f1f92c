package dev.tidemark.determinism.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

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
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One trial's files, as lines. It is shared by all tasks and outlives them. A reader sees a line as
 * soon as it is in a file whose path does not mark it as unfinished. A file that is written again
 * with the lines that it had shows nothing new.
 */
public final class SinkDisk implements WrittenFiles.Disk {
  /** Reads one sink's files. */
  public interface Reader {
    void line(byte[] bytes);

    /** The sink has replaced, moved or deleted lines that were read. */
    void takenBack(Path file);

    /** Whether the disk takes a write just now. */
    boolean hasRoom();
  }

  private static final String MARK = "(tmp|temp|temporary|in-?progress|pending|staging|staged)";

  /**
   * A hidden file, one in a hidden folder or anywhere under a hidden staging folder, or one with a
   * mark as an extension or at its end. Other hidden folders may lie above the one that is read.
   */
  private static final Pattern UNFINISHED =
      Pattern.compile(
          String.join(
              "|",
              "/[._][^/]*(/[^/]+)?$",
              "/[._]" + MARK + "\\b",
              "\\." + MARK + "\\b[^/]*$",
              "[-_]" + MARK + "$"));

  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final Map<String, Reader> readersByClass = new HashMap<>();
  private final Map<Path, List<String>> files = new HashMap<>();
  private final Set<Path> folders = new HashSet<>();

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
    return true;
  }

  @Override
  public boolean servesCaller() {
    return callersReader() != null;
  }

  private @Nullable Reader callersReader() {
    return WALKER
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getDeclaringClass)
                    .filter(type -> type.getClassLoader() != null)
                    .map(Class::getName)
                    .filter(name -> !name.startsWith("dev.tidemark.determinism."))
                    .findFirst())
        .map(readersByClass::get)
        .orElse(null);
  }

  @Override
  public OutputStream open(Path file, List<OpenOption> options) throws IOException {
    if (!Objects.requireNonNull(callersReader()).hasRoom()) {
      throw new FileNotFoundException(file + " (" + LineStream.FULL + ")");
    }
    if (isFile(file) && options.contains(CREATE_NEW)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    if (!isFile(file)
        && !(options.isEmpty() || options.contains(CREATE) || options.contains(CREATE_NEW))) {
      throw new NoSuchFileException(file.toString());
    }
    if (!options.contains(APPEND) && isUnfinished(file)) {
      files.remove(file);
    }
    Cursor cursor = new Cursor(file, options.contains(APPEND));
    return new LineStream(cursor::put, cursor::end, cursor.reader::hasRoom);
  }

  @Override
  public boolean isFile(Path path) {
    return files.containsKey(path);
  }

  @Override
  public boolean isFolder(Path path) {
    return folders.contains(path);
  }

  @Override
  public void makeFolders(Path folder) {
    Path next = folder;
    while (next != null && folders.add(next)) {
      next = next.getParent();
    }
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
    if (!Objects.requireNonNull(callersReader()).hasRoom()) {
      throw new FileSystemException(from.toString(), to.toString(), LineStream.FULL);
    }
    delete(from);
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
    List<String> lines = files.remove(file);
    if (lines != null && !lines.isEmpty() && !isUnfinished(file)) {
      Objects.requireNonNull(callersReader()).takenBack(file);
    }
    return lines != null;
  }

  static boolean isUnfinished(Path file) {
    return UNFINISHED.matcher(file.normalize().toString()).find();
  }

  /** A writer's place in a file. */
  private final class Cursor {
    private final Reader reader = Objects.requireNonNull(callersReader());
    private final Path file;
    private final List<String> lines;
    private final boolean appends;
    private int next;

    Cursor(Path file, boolean appends) {
      this.file = file;
      this.appends = appends;
      lines = files.computeIfAbsent(file, absent -> new ArrayList<>());
      makeFolders(Objects.requireNonNullElse(file.getParent(), file));
    }

    void end() {
      if (!appends && next < lines.size() && !isUnfinished(file)) {
        reader.takenBack(file);
      }
    }

    void put(String line) {
      if (!appends && next < lines.size()) {
        if (!lines.get(next++).equals(line) && !isUnfinished(file)) {
          reader.takenBack(file);
        }
      } else {
        lines.add(line);
        next++;
        if (!isUnfinished(file)) {
          reader.line(line.getBytes(ISO_8859_1));
        }
      }
    }
  }
}
