/* Has statvfs tell of the folder QUOTA_FOLDER as if it were a volume of QUOTA_MB. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <ftw.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>

static __thread long long used;

static int add(const char *path, const struct stat *info, int kind) {
  if (kind == FTW_F) used += info->st_blocks * 512LL;
  return 0;
}

#define SHIM(name)                                                               \
  int name(const char *path, struct name *out) {                                 \
    int result = ((int (*)(const char *, struct name *))dlsym(RTLD_NEXT, #name))(path, out); \
    const char *folder = getenv("QUOTA_FOLDER");                                 \
    if (result == 0 && folder && strncmp(path, folder, strlen(folder)) == 0) {   \
      long long size = atoll(getenv("QUOTA_MB")) * 1000000;                      \
      used = 0;                                                                  \
      ftw(folder, add, 16);                                                      \
      out->f_blocks = size / out->f_frsize;                                      \
      out->f_bfree = out->f_bavail = (size > used ? size - used : 0) / out->f_frsize; \
    }                                                                            \
    return result;                                                               \
  }

SHIM(statvfs)
SHIM(statvfs64)
