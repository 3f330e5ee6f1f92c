package dev.tidemark.flink.lake.iceberg;

import dev.tidemark.flink.iceberg.IcebergBinding;
import dev.tidemark.sim.spi.EngineFailure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.BaseMetastoreCatalog;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.jspecify.annotations.Nullable;

/** What takes the place of each catalog. All share the trial's tables, and have every namespace. */
public abstract class SimulatedCatalog extends BaseMetastoreCatalog
    implements SupportsNamespaces, Configurable {
  private final boolean renames;
  private String name = "";
  private Map<String, String> properties = Map.of();
  private @Nullable Configuration hadoop;

  /**
   * @param renames whether the real one commits by renaming a file
   */
  protected SimulatedCatalog(boolean renames) {
    this.renames = renames;
  }

  @Override
  public void initialize(String catalogName, Map<String, String> given) {
    name = catalogName;
    properties = given;
    IcebergBinding.warehouse().catalogOpened(given, renames);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  protected Map<String, String> properties() {
    return properties;
  }

  @Override
  public Table loadTable(TableIdentifier table) {
    try {
      return super.loadTable(table);
    } catch (NoSuchTableException absent) {
      throw new NoSuchTableException(
          "There is no table %s. Define it under pipeline.tables, with CREATE TABLE ... USING iceberg",
          table);
    }
  }

  @Override
  protected TableOperations newTableOps(TableIdentifier table) {
    IcebergBinding.warehouse().tableOpened(table.toString(), properties, renames);
    return new SimulatedOperations(table.toString());
  }

  @Override
  protected String defaultWarehouseLocation(TableIdentifier table) {
    return SimulatedOperations.locationOf(table.toString());
  }

  @Override
  public void createNamespace(Namespace namespace, Map<String, String> metadata) {}

  @Override
  public Map<String, String> loadNamespaceMetadata(Namespace namespace) {
    return Map.of();
  }

  @Override
  public List<TableIdentifier> listTables(Namespace namespace) {
    throw notSimulated("lists tables");
  }

  @Override
  public boolean dropTable(TableIdentifier table, boolean purge) {
    throw notSimulated("drops a table");
  }

  @Override
  public void renameTable(TableIdentifier from, TableIdentifier to) {
    throw notSimulated("renames a table");
  }

  @Override
  public List<Namespace> listNamespaces(Namespace namespace) {
    throw notSimulated("lists namespaces");
  }

  @Override
  public boolean dropNamespace(Namespace namespace) {
    throw notSimulated("drops a namespace");
  }

  @Override
  public boolean setProperties(Namespace namespace, Map<String, String> changed) {
    throw notSimulated("changes a namespace");
  }

  @Override
  public boolean removeProperties(Namespace namespace, Set<String> removed) {
    throw notSimulated("changes a namespace");
  }

  private static EngineFailure notSimulated(String what) {
    return IcebergBinding.warehouse()
        .notSimulated("The job " + what + " of its catalog, which is not simulated.");
  }

  @Override
  public void setConf(Configuration configuration) {
    hadoop = configuration;
  }

  /** As the catalogs that do not name Hadoop's classes have it. */
  public void setConf(Object configuration) {}

  @Override
  public @Nullable Configuration getConf() {
    return hadoop;
  }
}
