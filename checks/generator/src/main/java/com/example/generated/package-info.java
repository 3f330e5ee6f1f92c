/**
 * A user's jar: one Flink job that builds its graph from its options, and two models. It knows
 * nothing of the generator.
 */
package com.example.generated;
