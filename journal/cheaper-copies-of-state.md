# Cheaper copies of state, and why they are not lazy

**Problem.** One seed in four copies each value on its way into state and out of it, as RocksDB does. `velocity` reads a card's whole list in each timer, and writes most of it back.
Those copies were 42% of such a seed, and the seed cost twice a plain one. Each element went through a loop over its fields and a reflective constructor.

**What must stay.** Each read gives objects that the job has never had, and a write takes the values of that moment. That is what catches a forgotten `update()` or `put()`,
an element that is changed in place, and an object that is changed after it was stored.

**Method.** Half size: 1 million events and 25,000 keys. Seed 3 copies, and seed 2 warms up. The figures are CPU-seconds from async-profiler, one run each, on a machine with a load of about 40 on 32 cores.
The three designs ran side by side, and the first row later. All gave the same digests. The last two designs are each on top of the second.

| `velocity`, seed 3 | Commit | Copies | The trial |
|---|---|---|---|
| Before | | 14.4 | 34.6 |
| **A compiled copier for each class** | "Compile a copier for each class of value" | **5.5** | **27.3** |
| A lazy list, which copies an element when the job reaches it | "Try: copy a list's elements only as the job reaches them" | 8.5 | 29.5 |
| A write keeps the stored copy of each element that comes back unchanged | "Try: keep the stored copy of an element that comes back unchanged" | 7.9 | 28.3 |

- **Compiled.** `CompiledCopiers` writes a class for each POJO, tuple and generated Avro record, with a loop of its own for lists. Lists of POJOs went from 17.4 to 9.0 in a seed with a long span.
  Copies between chained operators use the same code in every seed. `update()` also copies its list as an array now, which was 1.5 to 4.4% of a plain seed.
- **The lazy list** saves nothing where a job reads all, and pays a call for each element. We gave it its best case: a job that also asks `get().iterator().hasNext()` for each record.
  That only came out even, 40.1 against 41.1. It also shows the job a class that no backend has, so a cast to `ArrayList`, or Kryo, would fail a right job.
- **Keeping unchanged elements** was meant to halve the allocations, and we expected it to win. Comparing an element cost more than copying it, 2.5 against 2.1.
  And the next read got dearer, 5.4 against 3.4: a list that is written whole lies together in memory, and the kept copies lie wherever each was made.

Two things are lazy. A map has always copied only the entry whose value is read. `addAll` now copies only what it adds, where it copied the whole list twice.
An interval join's maps of lists were no problem: their copies are 0.9% of `attribution` and 1.3% of `best-sellers` at full size. But they [shared their records](bugs/join-buffer-is-not-copied.md).

## Not built

| Idea | Why not |
|---|---|
| Share the objects, and look for changes later | A change that is undone, a transient field and `==` would all go unseen |
| Hand the job the same copy at each read | An object that it kept from an earlier call would change under it, as on the heap |
| Store a list's fields as columns of numbers | By estimate a third of what is left. Lineage knows a held record by its object, so there would be two kinds of list |
| No count of frames in a method that calls nothing, such as the constructor here | Built, for an estimated 3% of such a seed. `LibraryRecursionTest` then failed: those methods are what notices a deep stack of the JDK's |

## The planted bugs

A job of this shape, 3,000 events, seeds 1 to 12, of which 3, 7 and 11 copy. Every trace was the same before and after.

| Mistake | Seeds that fail, before and after |
|---|---|
| An element is removed, with no `update()` | 3, 7, 11 |
| An element is changed, with no `update()` | 3, 7, 11 |
| An element is changed after `add()`; after `update()` | 3, 7, 11; the same |
| A map's list is added to, with no `put()` | 3, 7, 11 |
| An element of a map's list is changed | 3, 7, 11 |
| None, with a map of lists; with `addAll` | None |

`CopiesTest` does all of these at random, beside a real RocksDB.

## What stands in the way

Copies are still a fifth of such a seed at half size, and more at full size, since a hot key's list is twice as long. What is left is two new objects for each element and timer. RocksDB itself makes one, and writes bytes for the other.
