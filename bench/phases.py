#!/usr/bin/env python3
# Times a sale's seconds and threads, and its waits. phases.py SECONDS CALM [bench flags]
import sys,os,subprocess as sp,time,re,json,glob,shutil,tempfile,datetime,urllib.request,collections as C,statistics as st
secs,calm,flags=int(sys.argv[1]),int(sys.argv[2]),sys.argv[3:]
W=tempfile.mkdtemp(); began=time.time(); L={}; T=[]; S={}; H={}; ST={}
b=sp.Popen([os.environ.get('GEN','.')+'/holdfast','bench','sale','--checkout',os.getcwd(),'--duration',f'{secs}s','--out',W+'/out','--dir',W,'--provider-protocol','http',*flags],stdout=sp.PIPE,stderr=sp.STDOUT,text=True)
def kids(p):
    r=[]
    for f in glob.glob(f'/proc/{p}/task/*/children'):
        try: r+=open(f).read().split()
        except OSError: pass
    return r+[g for k in r for g in kids(k)]
nodes=lambda:json.load(open(glob.glob(W+'/*/cluster.json')[0]))['nodes']
steal=lambda:int(open('/proc/stat').readline().split()[8])/100
def threads():
    s={}
    for n in nodes():
        for d in glob.glob(f"/proc/{n['pid']}/task/*"):
            try: s[d]=(re.sub(r"[-#]?\d+(?! )","",open(d+'/comm').read().strip())[:8],*map(int,open(d+'/schedstat').read().split()))
            except OSError: pass
    return time.time(),s
def waits():
    h=C.Counter()
    for n in nodes():
        a=n['admin'] if n['admin'].startswith('http') else 'http://'+n['admin']
        for k,le,v in re.findall(r'(gate|queue)_wait_seconds_bucket.le="(.*?)". (\d+)',urllib.request.urlopen(a+'/metrics',timeout=3).read().decode()): h[k,float(le)]+=int(v)
    return h
last=''
for l in b.stdout:
    last=l
    if l.startswith('Connecting'): time.sleep(2); S[0]=threads(); H[0]=waits()
    if re.match(r'\s*\d+s ',l):
        f=l.replace(',','').split(); s=int(f[0][:-1]); T.append(time.time()-s); L[s]=f; ST[s]=steal()
        if s in(1,5,calm): S[s]=threads()
        if s in(5,calm): H[s]=waits()
        if s==secs-1: logs=[open(f).read() for f in sorted(glob.glob(W+'/*/logs/n*'))]
if not L: sys.exit(last)
b.wait(); R=json.load(open(W+'/out/result.json')); shutil.rmtree(W,ignore_errors=True)
marks=sorted((round(datetime.datetime.fromisoformat(t+'+00:00').timestamp()-min(T)),w[:5]) for x in logs for t,w in re.findall(r'(?m)^(\S+)Z INFO .*?(Starting|Rehearsing|is ready|Handing)',x))
print('up',round(min(T)-began),'reh',*[m for x in logs for m in re.findall(r'Rehearsed (\d+)\d\d\d',x)],*dict.fromkeys(f'{w}@{t}' for t,w in marks if t>0))
p=lambda f,k='p99':float(f[f.index(k)+1].replace('-','nan')); row=lambda n,g,to=secs:print(n,*[f'{g(f):.0f}' for s,f in L.items() if s<=to])
print('p99',*[f"{x['hot'].get('waitMs',{}).get('p99',-1):.0f}" for x in R['seconds'] if x['fromSecond']<secs]);row('oth',lambda f:p(f[f.index('others'):]),calm);row('gate',lambda f:p(f,'gate'),calm)
print('steal',*[f'{s}:{ST[s]-ST[s-1]:.0f}' for s in ST if s-1 in ST and ST[s]-ST[s-1]>.5][:30],'all',round(max(ST.values())-min(ST.values())),'p50',st.median(p(f,'p50') for s,f in L.items() if s<=calm))
for a,z in(1,5),(5,calm):
    K=C.Counter()
    for d,v in S[z][1].items(): K[v[0]]+=(v[1]-S[a][1].get(d,(0,0))[1])/1e9/(S[z][0]-S[a][0])
    print(f'{a}-{z}: {sum(K.values()):.1f}',*[f'{k} {v:.2f}' for k,v in K.most_common(6 if a==1 else 13)])
for a,z in(0,5),(5,calm):
    h=H[z]-H.get(a,C.Counter())
    print(f'{a}-{z} % over',*[f"{k}{le*1e3:g}:{100-100*h[k,le]/h[k,float('inf')]:.2f}" for k in('gate','queue') for le in(.0025,.005,.01) if (k,le) in h])
M=R['measured']; B=R['events'][0]['before'] if R['events'] else M; h=B['hot']
print('wrong',R['wrong'],R['unaudited'],'gave up',R['unanswered'],'expired',R['counts'].get('holds expired'),'of',M['hot']['granted'],'all p99',M['hot']['waitMs']['p99'])
print('calm',h['waitMs'],'charge',h['holdToChargeMs']['p99'],'watcher',h['holdToWatcherMs']['p99'],'cores',B.get('serverCores'),'steal',B.get('stealSeconds'))
