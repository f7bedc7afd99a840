// Reads `tests/modules/gamut` through JDBC. Usage: java -cp postgresql.jar Metadata.java URL

import java.sql.*;
import java.util.StringJoiner;

class Metadata {
    public static void main(String[] arguments) throws SQLException {
        Connection connection = DriverManager.getConnection(arguments[0]);
        DatabaseMetaData about = connection.getMetaData();

        expect(connection.getSchema(), "public");
        expect(connection.getTransactionIsolation(), Connection.TRANSACTION_READ_COMMITTED);
        expect(show(about.getSchemas(), "TABLE_SCHEM"), "pg_catalog public");
        expect(show(about.getTables(null, null, "p%", new String[] {"TABLE"}), "TABLE_NAME"), "piece");
        expect(
            show(about.getColumns(null, "public", "piece", "%e"), "COLUMN_NAME", "TYPE_NAME", "ORDINAL_POSITION"),
            "name text 1 zone int8 4");
        expect(show(about.getColumns(null, null, "sample", "m%"), "IS_NULLABLE"), "YES NO");
        expect(show(about.getPrimaryKeys(null, null, "piece"), "COLUMN_NAME", "KEY_SEQ"), "name 1 slot 2");
        expect(
            show(about.getIndexInfo(null, null, "piece", false, true), "COLUMN_NAME", "NON_UNIQUE"),
            "name f slot f tag f zone t");
        expect(show(about.getImportedKeys(null, null, "piece"), "FK_NAME"), "");
        expect(show(about.getTypeInfo(), "TYPE_NAME").contains("int8"), true);

        PreparedStatement query = connection.prepareStatement("SELECT tag FROM public.piece WHERE worth + tag > ?");
        query.setLong(1, 30);
        ResultSet found = query.executeQuery();
        expect(found.getMetaData().getColumnTypeName(1), "int8");
        expect(show(found, "tag"), "3");
    }

    static String show(ResultSet rows, String... columns) throws SQLException {
        StringJoiner values = new StringJoiner(" ");
        while (rows.next()) {
            for (String column : columns) values.add(rows.getString(column));
        }
        return values.toString();
    }

    static void expect(Object found, Object wanted) {
        if (!found.equals(wanted)) throw new AssertionError("expected " + wanted + ", but found " + found);
    }
}
