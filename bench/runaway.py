"""Measures how a runaway thread delays other threads and stops. usage: runaway.py ALLSTOP [CASE...]"""
import subprocess, sys, os, json, time, tempfile, shutil
binary = sys.argv[1]
cases = {
 'loop': "while True: pass",
 'upper': "t = 'é' * (64 << 20)\n    while True: t.upper()",
 'json': "t = json.encode(list(range(4000000)))\n    while True: json.encode(json.decode(t))",
 'concat': "t = 'a' * (127 << 20)\n    while True: t + t",
 'listrepeat': "while True: [0] * 16000000",
 'set': "while True: set(range(4000000))",
 'dictstore': "while True:\n        d = {}\n        for i in range(4000000): d[i] = i",
 'append': "while True:\n        d = []\n        for i in range(16000): d.extend([0] * 1000)",
 'slice': "t = 'a' * (255 << 20)\n    while True: t[::-1]",
 'dicts': "v = []\n    while True: v.append({})",
 'log': "while True: print('a' * 20)",
}
for name in sys.argv[2:] or cases:
    d = tempfile.mkdtemp(); os.chmod(d, 0o755); os.mkdir(d + '/w')
    env = dict(os.environ, GOMAXPROCS='2', ALLSTOP_CONFIG=d + '/c/client.json')
    def run(*a): return subprocess.run([binary, *a], env=env, capture_output=True, text=True).stdout
    try:
        run('cluster', 'up', '--directory', d + '/c', '--nodes', '3', '--controllers', '1')
        pid = [m['pid'] for m in json.loads(run('cluster', 'status', '--directory', d + '/c', '--json'))['members'] if m['name'] == 'node-2'][0]
        def submit(n, body):
            open(d + '/w/' + n, 'w').write('def f():\n    %s\ndef main(): return join_thread(spawn_thread(f, labels={"os": "windows"}))\n' % body)
            return json.loads(run('run', d + '/w/' + n, '--detach', '--json'))['build']
        idle = submit('i.star', 'while True: sleep_ms(10)')
        victim = submit('v.star', 'start, worst = get_time_ms(), 0\n    while get_time_ms() < start + 5000:\n        t = get_time_ms()\n        sleep_ms(1)\n        worst = max(worst, get_time_ms() - t)\n    return worst')
        runaway = submit('r.star', cases[name])
        end = time.time() + 5; times = {idle: [], runaway: []}; bad = {idle: 0, runaway: 0}
        while time.time() < end:
            for b in times:
                t = time.time(); run('pause', b); times[b].append((time.time() - t) * 1000)
                o = run('inspect', b, '--json'); bad[b] += bool(o) and not json.loads(o)['complete']; run('resume', b)
                time.sleep(.03)
        gap = json.loads(run('wait', victim, '--json')).get('result')
        st = {l.split(':')[0]: l.split()[1] for l in open('/proc/%d/status' % pid) if l.startswith('Vm')}
        print('%s gap %s other %.0f %d/%d own %.0f %d/%d peak %d' % (name, gap, max(times[idle]), bad[idle], len(times[idle]), max(times[runaway]), bad[runaway], len(times[runaway]), int(st.get('VmHWM', 0)) // 1024), flush=True)
    finally:
        run('cluster', 'down', '--directory', d + '/c'); shutil.rmtree(d, ignore_errors=True)
