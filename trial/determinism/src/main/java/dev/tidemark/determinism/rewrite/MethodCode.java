package dev.tidemark.determinism.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassReader;

/**
 * Where a method's instructions lie in a class file, found without parsing them.
 *
 * @param position among the file's methods
 */
record MethodCode(int position, String name, String descriptor, int start, int end) {
  static List<MethodCode> allIn(ClassReader reader) {
    List<MethodCode> all = new ArrayList<>();
    char[] buffer = new char[reader.getMaxStringLength()];
    int offset = reader.header + 8 + 2 * reader.readUnsignedShort(reader.header + 6);
    // Fields and methods are laid out alike, and only methods have code.
    for (int table = 0; table < 2; table++) {
      int members = reader.readUnsignedShort(offset);
      offset += 2;
      for (int member = 0; member < members; member++) {
        int header = offset;
        offset += 8;
        for (int left = reader.readUnsignedShort(header + 6); left > 0; left--) {
          if (reader.readUTF8(offset, buffer).equals("Code")) {
            int start = offset + 14;
            all.add(
                new MethodCode(
                    member,
                    reader.readUTF8(header + 2, buffer),
                    reader.readUTF8(header + 4, buffer),
                    start,
                    start + reader.readInt(start - 4)));
          }
          offset += 6 + reader.readInt(offset + 2);
        }
      }
    }
    return all;
  }
}
