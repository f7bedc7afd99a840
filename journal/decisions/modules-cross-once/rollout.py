#!/usr/bin/env python3
"""A rollout to idle worlds on six nodes, beside probes that write. usage: roll.py BINARY MODULE WORLDS AT_ONCE. Run it in a network namespace of its own."""
import collections as C, glob, http.client, json, os, random, re, shutil, subprocess as sp, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor as Pool
binary, module, worlds, at_once = sys.argv[1], open(sys.argv[2],'rb').read(), int(sys.argv[3]), int(sys.argv[4])
sp.run('ip link set lo up',shell=True)
data=os.path.abspath(tempfile.mkdtemp(dir='.')); os.mkdir(data+'/archive')
sp.run([binary,'cluster','up','--nodes','6','--zones','3','--data',data+'/c','--','--archive',data+'/archive'],check=True,stdout=sp.DEVNULL)
try:
    conf=json.load(open(data+'/c/cluster.json'))
    text=json.dumps(conf); ports=sorted({int(p) for p in re.findall(r'http://127.0.0.1:(\d+)',text)})
    token=sp.getoutput(f"grep -rhoE '\"(admin_)?token\": *\"[^\"]+' {data}/c/*.json").splitlines()[0].split('"')[-1]
    pids=[int(p) for p in filter(str.isdigit,os.listdir('/proc')) if os.path.exists(f'/proc/{p}/cmdline') and (lambda c:'\0node\0' in c and data in c)(open(f'/proc/{p}/cmdline').read())]
    local=threading.local(); refusals=C.Counter()
    def post(path,body):
        while True:
            port=random.choice(ports); cs=local.__dict__.setdefault('c',{})
            try:
                c=cs.setdefault(port,http.client.HTTPConnection('127.0.0.1',port))
                c.request('POST','/v1/worlds/'+path,body,{'authorization':'Bearer '+token}); r=c.getresponse(); t=r.read()
            except OSError: cs.pop(port); continue
            if r.status==200: return
            assert r.status in(307,429) or r.status>=500,t
            refusals[r.status]+=1; time.sleep(.1)
    def sample(s):
        for p in pids:
            for t in glob.glob(f'/proc/{p}/task/*'):
                try: f=open(t+'/stat').read()
                except OSError: continue
                s['cpu '+re.sub(r'[-\d]+$','',f[f.index('(')+1:f.rindex(')')]),t]=sum(map(int,f.rsplit(')')[-1].split()[11:13]))/100
            s['cpu compilers',p]=sum(map(int,open(f'/proc/{p}/stat').read().rsplit(')')[-1].split()[13:15]))/100
            s['MB to disk',p]=int(re.search(r'\nwrite_bytes: (\d+)',open(f'/proc/{p}/io').read())[1])/1e6
        for l in sp.getoutput('ss -tinpHO').splitlines():
            f,m,p=l.split(),re.search(r'bytes_sent:(\d+)',l),re.search(r'pid=(\d+)',l)
            if not(m and p): continue
            a,z=(int(x.split(':')[-1]) for x in f[3:5])
            k='uploads' if int(p[1]) not in pids else 'answers' if a in ports else 'passed on' if z in ports else 'peer links'
            s['MB '+k,f[3]+f[4]]=int(m[1])/1e6
        s['MB loopback',0]=int(open('/proc/net/dev').read().split('lo:')[1].split()[0])/1e6
        return s
    def archived(): return int(sp.getoutput(f'du -sb {data}/archive 2>/dev/null').split()[0])/1e6
    names=[f'w{i}' for i in range(worlds)]
    with Pool(12) as p: list(p.map(lambda w:post(w+'/publish',module),names+[f'p{i}' for i in range(4)]))
    time.sleep(25)
    waits=[]; going=True
    def probe(w):
        while going:
            t=time.time(); post(w+'/sql',b'UPDATE weather SET every = 900000000 WHERE id >= 0'); waits.append(time.time()-t); time.sleep(.02)
    ts=[threading.Thread(target=probe,args=(f'p{i}',)) for i in range(4)]; [t.start() for t in ts]
    time.sleep(2); a=sample(C.Counter()); arch=archived(); calm=sorted(waits); waits.clear(); refusals.clear()
    t0=time.time(); ends=[]; newer=module+b'\0\3\2v2'
    with Pool(at_once) as p:
        list(p.map(lambda w:(post(w+'/publish',newer),ends.append(time.time()-t0)),names)); during=sorted(waits); z=sample(C.Counter(a))
    time.sleep(3); going=False; [t.join() for t in ts]; z=sample(z)
    r=C.Counter()
    for k,v in z.items(): r[k[0]]+=v-a.get(k,0)
    r['MB archive']=archived()-arch
    q=lambda w:'/'.join(f'{w[int((len(w)-1)*x)]*1000:.0f}' for x in(.5,.99,1))
    print(os.path.basename(binary),f'first {ends[0]:.1f}s last {ends[-1]:.1f}s; probes ms calm {q(calm)} rollout {q(during)}; refusals {dict(refusals)}; load {os.getloadavg()[0]:.0f}')
    print('  '+'; '.join(f'{k} {v:.1f}' for k,v in sorted(r.items()) if v>.15))
finally:
    going=False
    sp.run([binary,'cluster','down','--data',data+'/c'],stdout=sp.DEVNULL); shutil.rmtree(data)
