package org.example.registry;

/** Has the name of the client whose answers never change. */
public final class CachedSchemaRegistryClient extends SchemaRegistryClient {}
