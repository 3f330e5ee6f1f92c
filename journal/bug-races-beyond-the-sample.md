# Some races are beyond what is sampled

Status: open.

Found by a model, reading the code. Tasks may race unseen on a known library's static field, past a collection's first 64 elements, or past the nearest 2,000 objects.
Timers' calls that overlap under asynchronous state are not modelled either.

Higher limits would only move the edge, and each sample reads all that is within them. Libraries have many benign races on caches, so watching them would stop most right jobs. Neither has been tried.

**Test.** `StaticIdiomsTest`, expected to fail, shows the 64 elements. The others have not been reproduced.
