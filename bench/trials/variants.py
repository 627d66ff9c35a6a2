#!/usr/bin/env python3
# m.py SNAP TAG FROM SECS PROFSECS bench-args: CPU by thread and variant; stops before the audit
import os,re,subprocess,sys,time,threading,signal,collections as C
from pathlib import Path
snap,tag,FROM,SECS,PROF=sys.argv[1:3]+[int(x) for x in sys.argv[3:6]]
os.chdir(snap);V=os.environ.get('KNOBS','-').split(',')
if 'MIXES' in os.environ: V=[x for m in os.environ['MIXES'].split(',') for x in ('skip',m,m)]
os.environ['HOLDFAST_JAVA_OPTS']=os.environ.get('HOLDFAST_JAVA_OPTS','')+' -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints'
p=subprocess.Popen(['./holdfast','bench']+sys.argv[6:]+['--duration',f'{FROM+SECS+PROF+8}s','--out',f'/tmp/out-{tag}']+os.environ.get('TAIL','').split(),stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
go=threading.Event();log=open(f'/tmp/{tag}.log','w',buffering=1)
def rd():
    for l in p.stdout:
        log.write(l)
        if re.match(rf'\s*{FROM}s ',l): go.set()
    go.set()
threading.Thread(target=rd,daemon=True).start();go.wait()
def nodes():
    for d in Path('/proc').glob('[0-9]*'):
        try:
            if b'\0node\0' not in (d/'cmdline').read_bytes() or (d/'comm').read_text().strip()!='java': continue
            q=int(d.name)
            while q not in (0,p.pid): q=int(Path(f'/proc/{q}/stat').read_text().rpartition(')')[2].split()[1])
            if q: yield d.name
        except OSError: pass
N=list(nodes());T={}
for n in N:
    for t in Path(f'/proc/{n}/task').iterdir():
        try:T[os.open(t/'schedstat',os.O_RDONLY)]=re.sub(r'[-#]?\d+(?! )','',(t/'comm').read_text().strip())
        except OSError: pass
def sample():
    r={}
    for fd in T:
        try: a=os.pread(fd,99,0).split();r[fd]=(int(a[0]),int(a[2]))
        except (OSError,IndexError): pass
    return time.time(),r
cpu=C.defaultdict(C.Counter);wk=C.defaultdict(C.Counter);dur=C.Counter();last=None
for i in range(2*SECS+1):
    time.sleep(.5-time.time()%.5);now=sample()
    if last:
        v=V[int((last[0]+.1)*2)%len(V)];dur[v]+=now[0]-last[0]
        for fd,(a,b) in now[1].items(): cpu[v][T[fd]]+=a-last[1][fd][0];wk[v][T[fd]]+=b-last[1][fd][1]
    last=now
ks=[k for k,_ in sum(cpu.values(),C.Counter()).most_common(14)]
print('var   req  all  '+' '.join(f'{k[:11]:>11}' for k in ks))
for v in dict.fromkeys(V):
    d=dur[v]*1e9;print(f"{v:4} {sum(cpu[v][k] for k in('loop','turn','log','http','calls'))/d:5.3f} {sum(cpu[v].values())/d:5.3f}"+' '.join(f'{cpu[v][k]/d:5.3f}/{wk[v][k]/dur[v]:<5.0f}' for k in ks))
if PROF:
    js=[subprocess.Popen(['jcmd',n,'JVMTI.agent_load',os.environ['PROFILER'],f'"start,event=cpu,interval=1ms,threads,total,timeout={PROF},collapsed,file=/tmp/p{n}"'],stdout=subprocess.DEVNULL) for n in N]
    [j.wait() for j in js];time.sleep(PROF+1.5)
    with open(f'/tmp/{tag}.all','w') as o:
        for k,n in enumerate(N):
            for l in open(f'/tmp/p{n}'):
                a,b=l.rsplit(' ',1);o.write(f'{k}{a} {float(b)/1e6/PROF:.3f}\n')
            os.remove(f'/tmp/p{n}')
p.send_signal(signal.SIGINT);p.wait()
