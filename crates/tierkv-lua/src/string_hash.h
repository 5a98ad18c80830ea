/*
 * Replaces luaS_newlstr, whose hash reads at most 32 bytes of a string, so that similar long
 * strings collide. lua.h includes this file as LUA_USER_H, and only lstring.c is affected.
 */

#ifdef lstring_c

#include <stdint.h>

/* lua.h declares these later, but the internal headers need them. */
typedef LUA_NUMBER lua_Number;
typedef struct lua_Debug lua_Debug;
typedef void (*lua_Hook)(lua_State *, lua_Debug *);

#include "lstring.h"

#define LANE_COUNT 4
#define BLOCK_BYTES (LANE_COUNT * sizeof(uint64_t))

static TString *newlstr(lua_State *state, const char *text, size_t length, unsigned int hash);

static uint64_t mix_word(uint64_t hash, uint64_t word) {
    hash = (hash ^ word) * 0x9e3779b97f4a7c15;
    return hash ^ hash >> 32;
}

static void mix_block(uint64_t lanes[LANE_COUNT], const char *block) {
    for (int index = 0; index < LANE_COUNT; index++) {
        uint64_t word;
        memcpy(&word, block + index * sizeof word, sizeof word);
        lanes[index] = mix_word(lanes[index], word);
    }
}

static unsigned int hash_string(const char *text, size_t length) {
    if (length < BLOCK_BYTES) {
        /* Lua reads all bytes of such a string. Keeping its hash keeps the order of `pairs`. */
        unsigned int hash = length;
        while (length > 0) {
            hash ^= (hash << 5) + (hash >> 2) + (unsigned char)text[--length];
        }
        return hash;
    }
    /* Each concatenation hashes its whole result, so the lanes are independent, for speed. */
    uint64_t lanes[LANE_COUNT] = {0}, hash = length;
    for (size_t offset = 0; offset + BLOCK_BYTES < length; offset += BLOCK_BYTES) {
        mix_block(lanes, text + offset);
    }
    mix_block(lanes, text + length - BLOCK_BYTES);
    for (int index = 0; index < LANE_COUNT; index++) {
        hash = mix_word(hash, lanes[index]);
    }
    return hash;
}

TString *luaS_newlstr(lua_State *state, const char *text, size_t length) {
    unsigned int hash = hash_string(text, length);
    stringtable *table = &G(state)->strt;
    for (GCObject *object = table->hash[lmod(hash, table->size)]; object; object = object->gch.next) {
        TString *string = rawgco2ts(object);
        if (string->tsv.len == length && memcmp(text, getstr(string), length) == 0) {
            if (isdead(G(state), object)) {
                changewhite(object);
            }
            return string;
        }
    }
    return newlstr(state, text, length, hash);
}

/* The original definition follows under this name, and nothing calls it. */
#define luaS_newlstr luaS_newlstr_original

#endif
