#!/usr/bin/env python3
# Times a sale's seconds, and ends it before its audit. sale.py SECONDS MODES|- [bench flags]
import sys,os,subprocess as sp,time,re,json,glob,shutil,random,threading,ctypes,struct,statistics as st,tempfile
secs,modes,flags=int(sys.argv[1]),sys.argv[2].split(','),sys.argv[3:]
W=tempfile.mkdtemp(); libc=ctypes.CDLL(None); L={}; plan={}; T=[]; FROM=12
gen=os.environ.get('GEN','.')
b=sp.Popen([gen+'/holdfast','bench','sale','--checkout',os.getcwd(),'--duration',f'{secs}s','--out',W+'/out','--dir',W,*flags],stdout=sp.PIPE,stderr=sp.STDOUT,text=True)
def kids(p):
    r=[]
    for f in glob.glob(f'/proc/{p}/task/*/children'):
        try: r+=open(f).read().split()
        except OSError: pass
    return r+[g for k in r for g in kids(k)]
nodes=lambda:json.load(open(glob.glob(W+'/*/cluster.json')[0]))['nodes']
steal=lambda:int(open('/proc/stat').readline().split()[8])/100
def switch():
    while len(L)<FROM-1: time.sleep(.1)
    T0=min(T); th=[]
    rows=[l.split() for l in open('/proc/interrupts') if re.match(r' *\d+:',l)]
    irq=max(range(32),key=lambda c:sum(int(r[c+1]) for r in rows))
    for n in nodes():
        for d in glob.glob(f"/proc/{n['pid']}/task/*"):
            try: c=open(d+'/comm').read().strip()
            except OSError: continue
            if re.match(r'loop|log$|turn|calls|http',c): th.append((d,int(d.rsplit('/',1)[1]),c,int(open(d+'/schedstat').read().split()[0])))
    hot=max((x for x in th if x[2].startswith('turn')),key=lambda x:x[3])[1]; order=[]
    for s in range(FROM,secs-2,2):
        order=order or random.sample(modes,len(modes)); m=order.pop(); time.sleep(max(0,T0+s-.15-time.monotonic()))
        for d,tid,n,_ in th:
            if not os.path.exists(d): continue
            cpus=set(range(20 if 'apart' in m else 32))-(set() if m=='base' else {irq})
            if 'pin' in m: cpus={5} if tid==hot else cpus-{5}
            try:
                os.sched_setaffinity(tid,cpus)
                if 'rt' in m.split('-') and (re.match('loop|log',n) or tid==hot): os.sched_setscheduler(tid,os.SCHED_RR,os.sched_param(1))
                else: libc.syscall(314,tid,ctypes.create_string_buffer(struct.pack('IIQiIQQQ',48,0,0,-15 if 'n15' in m else 0,0,200000,0,0)),0)
            except OSError as e: print(e)
        plan[s+1]=plan[s+2]=m
if modes!=['-']: threading.Thread(target=switch,daemon=True).start()
last=''
for l in b.stdout:
    f=l.replace(',','').split(); last=l
    if re.match(r'\s*\d+s ',l):
        if not L: s0=steal()
        s=int(f[0][:-1]); T.append(time.monotonic()-s); L[s]=f
        if s>=secs-1: break
if not L: sys.exit(last)
stolen=steal()-s0; runs=[n['run'] for n in nodes()]
reh=[m for f in sorted(glob.glob(W+'/*/logs/n*')) for m in re.findall(r'Rehearsed (\d+)\d\d\d',open(f).read())]
import datetime
zero=time.time()-time.monotonic()+min(T)
marks=sorted((round(datetime.datetime.fromisoformat(t).timestamp()-zero,1),f[-6:-4],w) for f in glob.glob(W+'/*/logs/n*') for t,w in re.findall(r'(?m)^(\S+)Z INFO .*?(Starting|Rehearsing|is ready)',open(f).read()))
print(*[f'{n}:{w}@{t}' for t,n,w in marks if t>0])
for p in kids(b.pid)+[b.pid]:
    try: os.kill(int(p),9)
    except OSError: pass
time.sleep(1)
for r in [W,*runs]: shutil.rmtree(r,ignore_errors=True)
p=lambda f,k='p99':float(f[f.index(k)+1].replace('-','nan'))
free=[f for s,f in L.items() if s not in plan]
print('steal',round(stolen),'reh',*reh,'p50',st.median(p(f,'p50') for f in free),'p99s',*[f'{p(f):.0f}' for f in free])
for m in modes if plan else []:
    x=[f for s,f in L.items() if plan.get(s)==m]
    print(m,'p50 %.2f'%st.median(p(f,'p50') for f in x),'own %.2f'%st.median(p(f,'own') for f in x),*sorted(round(p(f),1) for f in x))
other=lambda f:p(f[f.index('others'):])
print('slow (second: hot/others/gate/own)',*[f"{s}:{p(f):.0f}/{other(f):.0f}/{p(f,'gate'):.0f}/{p(f,'own'):.0f}" for s,f in L.items() if p(f)>15][:45])
