package io.domicile.cli.console;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** Formats rows of text in aligned columns. */
public final class Table {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;

    public Table(String... headers) {
        columnWidths = new int[headers.length];
        addRow((Object[]) headers);
    }

    public void addRow(Object... cells) {
        List<String> row = Arrays.stream(cells)
                .map(cell -> Console.escapeControlCharacters(cell.toString()))
                .toList();
        for (int index = 0; index < columnWidths.length; index++) {
            columnWidths[index] = Math.max(columnWidths[index], row.get(index).length());
        }
        rows.add(row);
    }

    @Override
    public String toString() {
        StringJoiner lines = new StringJoiner("\n");
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int index = 0; index < columnWidths.length; index++) {
                String cell = row.get(index);
                line.append(cell).repeat(' ', columnWidths[index] - cell.length() + COLUMN_GAP);
            }
            lines.add(line.toString().stripTrailing());
        }
        return lines.toString();
    }
}
