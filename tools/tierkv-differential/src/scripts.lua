-- Each line is a script whose reply must equal Valkey's. KEYS[1] and KEYS[2] are absent, and ARGV is {"a", "1"}.
error('x')
error({err='x y'})
error({})
error()
error(5)
return x
x = 1
function f() end
return +
return nil + 1
local function f() return redis.call('incrby', KEYS[1], 'x') end return {f()}
return redis.call('nope')
return redis.pcall('nope')
return redis.call('get')
return redis.call()
return redis.call('get', {})
return redis.pcall('incrby', KEYS[1], 'x')
return {pcall(redis.call, 'incrby', KEYS[1], 'x')}
return {pcall(error, {err='a'})}
return {pcall(function(...) return ... end, 1, 2)}
return {xpcall(function() redis.call('incrby', KEYS[1], 'x') end, function(e) return e end)}
return {KEYS, ARGV, #KEYS, server.call == redis.call}
return {redis.error_reply('x'), redis.error_reply('x y'), redis.error_reply('-x y\r\n'), redis.error_reply(''), redis.error_reply(1)}
return {redis.status_reply(), redis.status_reply('a'), {err='x'}, {err='-x'}, {ok='a\nb'}, {ok='\200'}}
return {1e300, -1e300, 0/0, 3.9, -3.9, true, false, tostring, '', {}, {1, nil, 2}, {{{1}}}}
return {{double=3.5}, {double=1/0}, {big_number='12'}, {verbatim_string={format='md', string='a'}}, {map={a=1}}, {set={a=1}}}
redis.setresp(3) return {true, false, redis.call('get', KEYS[1])}
redis.setresp(3) redis.call('hset', KEYS[1], 'f', 1) redis.call('sadd', KEYS[2], 1) return {redis.call('hgetall', KEYS[1]), redis.call('smembers', KEYS[2])}
redis.setresp(3) redis.call('zadd', KEYS[1], 1.5, 'a', 'inf', 'b') return {redis.call('zscore', KEYS[1], 'a'), redis.call('zrange', KEYS[1], 0, -1, 'withscores')}
redis.setresp(4)
redis.setresp()
return {redis.call('ping'), redis.call('echo', 1.5), #redis.call('time'), redis.call('select', 0)}
return redis.sha1hex()
return {redis.sha1hex(''), redis.sha1hex(12)}
redis.log(1)
redis.log(9, 'a')
return {redis.log(redis.LOG_DEBUG, 'a'), redis.set_repl(redis.REPL_ALL)}
return {redis.REDIS_VERSION, redis.REDIS_VERSION_NUM, redis.REPL_AOF, redis.REPL_REPLICA, redis.LOG_WARNING, redis.replicate_commands()}
return redis.acl_check_cmd('nope')
return redis.acl_check_cmd('set', KEYS[1], 1)
redis.call('rpush', KEYS[1], 0.1, 1e17, 1e15, 1e21, 2^53, 1/3, 1e-7, 100000000, 2^62, 2^63, -math.huge) return redis.call('lrange', KEYS[1], 0, -1)
return cjson.encode({1, 2, {}, 'a/\0\127\200"\\\b\f\n', 0.1, 1e15, 1/3, true, cjson.null, {[1]=1, [3]=2}, {[1.5]=1}, {a={b=false}}})
return cjson.encode({[100]=1})
return cjson.encode(0/0)
return cjson.encode(tostring)
return cjson.encode({[true]=1})
return cjson.encode()
return cjson.encode(nil)
local a = {} a[1] = a return cjson.encode(a)
return cjson.decode(string.rep('[', 2000))
return #cjson.encode(cjson.decode(string.rep('{"a":', 999) .. '[1]' .. string.rep('}', 999)))
return {cjson.encode_max_depth(), cjson.decode_max_depth(), cjson.encode_number_precision(), cjson.encode_sparse_array()}
return cjson.encode_number_precision(15)
return cmsgpack.pack({}, 1.5, 0.1, -32, -33, -128, -129, 127, 128, 65536, 2^40, -2^40, 2^63, 1/0, {a=1}, string.rep('a', 32), nil, true)
local a = {} a[1] = a return cmsgpack.pack(a)
local a = {} for i = 1, 70000 do a[i] = i end return redis.sha1hex(cmsgpack.pack(a, {unpack(a, 1, 16)}, string.rep('a', 256)))
return cmsgpack.pack()
return {cmsgpack.unpack_one('\1\2')}
return {cmsgpack.unpack_limit('\1\2\3', 2, 1)}
return {cmsgpack.unpack_one('\1', 2)}
return {struct.unpack('bc0s', struct.pack('bc0s', 2, 'ab', 'cd'))}
return struct.pack('c3', 'ab')
return struct.pack('z', 1)
return struct.pack('bb', 1)
return bit.band('a')
return {bit.tohex(255, -4), bit.tohex(-1), bit.tohex(1, 0), bit.tohex(65535, -2147483648)}
return {loadstring('return KEYS[1]')(), loadstring('+')}
return {unpack({1, 2, 3}, 2)}
return {unpack({}, 0, 2147483647)}
return {unpack({}, -2147483648, 2147483647)}
math.randomseed(5) return {math.random(1000000), math.random(-5, 5), tostring(math.random())}
return math.random(0)
local t = {3, 1, 2} table.sort(t) table.insert(t, 1, 5) table.remove(t, 2) return {table.concat(t, ',', 2, 3), table.maxn(t)}
local t = {'b', 'c', 'a'} table.sort(t, function(a, b) return a > b end) return {t, table.foreachi(t, function(i, v) return v end)}
table.sort({1, 'a'})
return string.rep()
return {string.rep('ab', 5), string.rep('ab', 0), string.rep('ab', -1), ('x'):rep(1), string.format('%5.1f %q', 1.25, 'a')}
return {string.gsub('abc', '%w', {a=1, b=true})}
return {string.gsub('abc', '%w', function(c) return (c:gsub('[ab]', '%0%0')) end)}
return {string.gsub('ab', '%w', function(c) pcall(cjson.encode, {1, tostring}) return c end)}
local f = coroutine.wrap(function() coroutine.yield(redis.call('incr', KEYS[1])) return 2 end) return {f(), f()}
local function f() return 1 + f() end f()
