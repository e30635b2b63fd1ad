import sys,json,glob,os,subprocess,time,statistics as st,shutil
period,variants,seconds=int(sys.argv[1]),sys.argv[2].split(';'),sys.argv[3]
shutil.rmtree('xt',ignore_errors=True); os.mkdir('xt')
x=subprocess.run(['./sidelog','bench','--json','--duration',seconds+'s','--idle','1s','--small-only','1s','--ramp','3s','--disk-probe','0',*sys.argv[4:]],capture_output=True,text=True,env={**os.environ,'XT':f'{period};{sys.argv[2]}','XT_DIR':os.path.abspath('xt')})
if not x.stdout: print(x.stderr[-500:]); sys.exit(1)
r=json.loads(x.stdout)
def load(p):
    rows=[json.loads(l) for l in open(p) if l.endswith('}\n')]
    return {int(b['t']):{k:(v-a.get(k,0) if k.startswith('c_') else v) for k,v in b.items()} for a,b in zip(rows,rows[1:])}
N=[load(p) for p in glob.glob('xt/serve*.xt')]
t0=min(t for t,v in N[0].items() if v.get('wr'))+3
tl=[t for t in r['timeline'] if t['phase']=='window']
K='wr c_own c_steal c_disc c_dwio l_client l_disk l_push l_sync l_last f_all f_permit f_disk d_wait d_write d_lim d_bound d_n d_commit d_drain files newfiles slow'.split()
if not os.environ.get('Q'): print(*K)
for v,name in enumerate(variants):
    secs=[t for t in range(t0,t0+int(seconds)-1) if t//period%len(variants)==v and t%period>=1]
    m=lambda k:st.mean(n.get(t,{}).get(k,0) for n in N for t in secs)
    print(name+':',*(f'{m(k):.0f}' if m(k)>=10 else f'{m(k):.2g}' for k in K),'p99',round(st.median(tl[t-t0]['small_p99_ms'] for t in secs)))
print(*(f"{N[0].get(t,{}).get('wr',0):.0f}" for t in range(t0,t0+int(seconds)-1)))
print('goodput',round(r['import_mib_per_s']),'p99',r['small_p99_ms'],'fail',r['failed_request_count'])
