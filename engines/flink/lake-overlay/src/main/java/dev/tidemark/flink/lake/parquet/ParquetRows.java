package dev.tidemark.flink.lake.parquet;

import dev.tidemark.flink.files.ParquetReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Reads a file by its own schema, whatever wrote it. */
public final class ParquetRows implements ParquetReader {
  private static final class Bytes extends ByteArrayInputStream implements InputFile {
    Bytes(byte[] file) {
      super(file);
    }

    @Override
    public long getLength() {
      return count;
    }

    @Override
    public SeekableInputStream newStream() {
      return new DelegatingSeekableInputStream(this) {
        @Override
        public long getPos() {
          return pos;
        }

        @Override
        public void seek(long to) {
          pos = (int) to;
        }
      };
    }
  }

  @Override
  public List<Map<String, @Nullable Object>> read(byte[] file, boolean fineDigits)
      throws IOException {
    ParquetValues values = new ParquetValues(fineDigits);
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    try (ParquetFileReader reader =
        ParquetFileReader.open(new Bytes(file), ParquetReadOptions.builder().build())) {
      MessageType schema = reader.getFileMetaData().getSchema();
      for (PageReadStore pages; (pages = reader.readNextRowGroup()) != null; ) {
        RecordReader<Group> records =
            new ColumnIOFactory()
                .getColumnIO(schema)
                .getRecordReader(pages, new GroupRecordConverter(schema));
        for (long left = pages.getRowCount(); left > 0; left--) {
          rows.add(values.columnsOf(records.read()));
        }
      }
    }
    return rows;
  }
}
