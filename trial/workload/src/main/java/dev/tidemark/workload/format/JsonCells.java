package dev.tidemark.workload.format;

import org.jspecify.annotations.Nullable;

/** Reads the rows that fit one template into a {@link Row}, as {@link JsonReader} would. */
final class JsonCells {
  private final JsonTemplate template;
  private final Row row;

  /** For each value: its cell, or what {@link Row#cellOf} says in place of one. */
  private final int[] cells;

  private JsonCells(JsonTemplate template, Row row, int[] cells) {
    this.template = template;
    this.row = row;
    this.cells = cells;
  }

  /** Null if there is no template, or it has an array or object where a value should be. */
  static @Nullable JsonCells of(@Nullable JsonTemplate template, Row row) {
    if (template == null) {
      return null;
    }
    int[] cells = new int[template.values.length];
    for (int index = 0; index < cells.length; index++) {
      cells[index] = Row.UNKNOWN;
      for (String name : template.paths.get(index)) {
        if (cells[index] >= 0) {
          return null;
        }
        cells[index] = cells[index] == Row.IGNORED ? Row.IGNORED : row.cellOf(name);
      }
    }
    return new JsonCells(template, row, cells);
  }

  /** False, with no cell set, if the row does not fit or has a field that it should not. */
  boolean read(byte[] bytes, int offset, int length) {
    if (!template.scan(bytes, offset, length)) {
      return false;
    }
    for (int index = 0; index < cells.length; index++) {
      if (cells[index] == Row.UNKNOWN && template.values[index].form != JsonScalar.Form.NULL) {
        return false;
      }
    }
    for (int index = 0; index < cells.length; index++) {
      if (cells[index] >= 0) {
        set(cells[index], template.values[index], bytes);
      }
    }
    return true;
  }

  private void set(int cell, JsonScalar value, byte[] bytes) {
    if (value.isNumber() && row.expectsFloating(cell)) {
      row.setFloating(cell, value.floating(bytes));
    } else if (value.form == JsonScalar.Form.INTEGER) {
      row.setExact(cell, value.unscaled, 0);
    } else if (value.form == JsonScalar.Form.STRING && value.plain) {
      row.setText(cell, bytes, value.start + 1, value.end - 1);
    } else {
      row.set(cell, value.boxed(bytes));
    }
  }
}
